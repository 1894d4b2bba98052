# After a gap in its first copy, a standby opened with items that had been dropped

**Found by** a model testing the standby.

**How it showed.** Before the mirror said that the copy was whole, counts found 6,000 items of a layer that had long been dropped.

**Cause.** The old rows are found by a snapshot of the standby, which its fence refused while it was closed. So the mirror opened it first.

**Fix.** A scan can say that it is the mirror's, and then passes a standby's fence. The standby opens once the old rows are gone. Dropping the layers in place of that would need their names, which the fence hides as well.

**Cost.** A new field in a request, so it holds from cluster version 6 of the standby.

**Test.** `MirrorScenarioTest.afterAGapInItsFirstCopyAStandbyOpensOnlyWithoutTheOldRows`.
