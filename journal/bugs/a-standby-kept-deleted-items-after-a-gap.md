# After a gap, a standby kept deleted items for good

**Found by** a model testing the standby.

**How it showed.** The mirror found a gap just as the standby's control range had no leader. It logged no new copy, and `complete_until` went on. Items that were deleted in the gap stayed.

**Cause.** `StreamReader` told its sink of the gap, and began a new chain at once. The mirror's save of the gap raced with the save of that chain's first cursor. If the cursor won, nothing said that old rows were left.

**Fix.** `Sink.gap` gets a callback, as `take` has, and no chain begins before it. The mirror never calls it: the next chain belongs to another `Copier`, with a new number.

**Cost.** None. A standby that this has struck keeps the rows until it is made anew.

**Test.** `ArchiveScenarioTest.noNewChainBeginsUntilTheSinkHasSavedTheGap`.
