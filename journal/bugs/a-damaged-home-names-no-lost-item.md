# One bad block in a home kept `recover` from naming any of its lost items

**Found by** the model that fixed [an earlier bug](old-home-undoes-deletes.md), as that fix's cost.

**How it showed.** Ground was lost with no copy, and the list of lost items lacked all those of the damaged home.

**Cause.** The home started empty, since its missing rows would have passed for deletes.

**Fix.** It starts with the rows that can be read, but for those that its log or its pending changes name. Its mark is 0, so it denies no item (`Rebuild`).

**What is left.** The items whose own rows are in the block, or were being written, are still not named. Every server that answers must run 0.6.0.

**Cost.** One more read of that copy.

**Test.** `DoubtfulRowsScenarioTest.aHomeWithABadBlockNamesTheLostItemsOfItsOtherRows`.
