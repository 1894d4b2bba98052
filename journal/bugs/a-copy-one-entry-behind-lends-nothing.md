# `recover` took out items that a sound copy had, one entry behind

**Found by** the simulator's seeds 20270114493 and 20270114160 at a7183b2d: `missing item`.

**How it showed.** The best copies of an item's home and ground had bad blocks. A sound copy of each lacked the last entry or two. An item that was saved long before went to the file of unsure items.

**Cause.** Without a home, a lender was trusted only if its log was the same as the best copy's.

**Fix.** It is enough that it has all that the best copy has applied (`Plan.lacksOnlyTail`). Any later delete is in that copy's log, which is applied to the lent rows too.

**Cost.** Two fields in a survey, from cluster version 4.

**The second fix.** A copy that lacked any applied entry was still not trusted, even if that entry removed no item. Notes are numbered, so a survey now says which ones a copy has made and can still read. If the best copy can read
every note since the lender's last, and both have applied the same drops, a row without a later note has stayed (`Plan.knowsRemovalsSince`). The first draft also lent rows that had such a note, and left them to the comparison.
That could bring back an item which had moved and was then deleted on lost ground.

It costs one more read of the block's keys.

**That fix served old values without a word,** as a model reviewing it found. A write in place leaves no note, so a row that has stayed may be outdated. If no home can tell, each such item is now listed as having gone back
(`itsRowsAreListedSinceItMayHaveMissedAWriteInPlace`). The list then also names items that are whole, since no disk says which were written. The unsure file was not used for them: an import could undo a patch that the log's end has applied.

**That listed only lent rows,** as a model testing it found on real processes. The best copy's older runs have rows at the block's keys too, and some 550 of 600 rewritten items came back old and unlisted, as in 0.5.0.
One rule now lists every row that the new range takes at those keys, unless a home or a current copy without that bad block can tell (`Lending.listDoubtful`, `soIsAnOldRowOfTheBestCopyThatShowsThrough`).
A small block can span most of a range, so the list can name most of its items.

**What cannot be fixed.** If the lender has missed a departure whose note is in a bad block or forgotten, and the home is lost, no disk says which item left. All such rows are unsure, and rightly so.

**Test.** `SoundCopyScenarioTest.aBadBlockCountsInARangeThatTheLogAbsorbs`, and in `DoubtfulRowsScenarioTest` the five from `soDoesOneThatLacksOnlyAppliedEntriesWhichChangedNothing` on.
