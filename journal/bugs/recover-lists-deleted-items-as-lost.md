# `recover` listed deleted and dropped items as lost

**Found by** two models trying to break the fixes of `recover`.

**How it showed.** A layer's items moved and were dropped, and a home then had a bad block. Its 660 items were listed as having no copy left.

**Cause.** The note of a move outlives a drop, which leaves none, and may outlive the note of a delete on another range. With the home empty, it was the newest that was known.

**Fix.** Such a note counts for nothing if the range that it leads to has a floor at or above it. That range did get the item, so the item has ended there. It still counts if that key or the range's notes are in a bad block.

An item may have moved on from there into ground that has gone back, with the second note forgotten a moment before the first. It is then no longer listed, as it would not have been a moment later.
At cluster version 1 a revived range keeps no old floor, so its items are still listed.

**What nobody can tell.** A move's note may lead into a bad block that has also taken the note of the delete. A sound lagging copy may have that note, but it is replaced before the comparison finds the item.
Its answers about lent items do not help, as nobody asks about one that neither copy has. Such an item is now [listed as unsure](../recovery-plan-and-unsure-rows.md), which is all that the new ranges know.

**Cost.** None.

**Test.** `SoundCopyScenarioTest.anItemThatMovedAndWasDroppedDoesNotComeBackFromTheSoundCopy`. The unsure one is in `aDeletedItemIsNotListedAsLostThoughOnlyTheSoundCopyKnowsOfItsDelete`.
