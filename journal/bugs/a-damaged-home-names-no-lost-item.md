# One bad block in a home kept `recover` from naming any of its lost items

**Found by** the model that fixed [an earlier bug](old-home-undoes-deletes.md), as that fix's cost.

**How it showed.** Ground was lost with no copy, and the list of lost items lacked all those of the damaged home.

**Cause.** The home started empty, since its missing rows would have passed for deletes.

**Fix.** It starts with the rows that can be read, but for those that its log or its pending changes name. Its mark is 0, so it denies no item (`Rebuild`).

The items whose own rows were in the block, or were being written, were still not named. The log and the lagging copies now name those of lost ground (`HomeTraces`). The ones of which the comparison finds no trace are listed as unsure.
Putting such rows into the home was rejected, since an uncommitted or outdated one could bring a deleted item back.

Those names were at first only in the command's memory, so a run that was interrupted after the founding lost them. The servers now save them with the other lists (`Losses.untraced`). Past the lists' 256 KiB they are only counted, as unsure.

**What is left.** A row that only the bad block had is on no disk. It takes cluster version 4.

**Cost.** One more read of that copy.

**Test.** `DoubtfulRowsScenarioTest.aHomeWithABadBlockNamesTheLostItemsOfItsOtherRows` and `soDoItsLogAndALaggingCopyOfTheBlock`.

**A twin.** A model fixing recovery found by reading that such a name was dropped as soon as the comparison met the item, even in an older version. So an item whose last write only the damaged home knew went back unlisted.
The versions are now compared (`DoubtfulRowsScenarioTest.itsLogAlsoShowsThatAnItemHasGoneBack`). A write in that log which was refused lists its item too.
