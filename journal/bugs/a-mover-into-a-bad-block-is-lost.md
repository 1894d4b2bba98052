# An item that moved into a bad block was lost, beside a copy of it

## Found by

A model trying to break the fixes of `recover`.

## How it showed

One server fell behind, and items then moved. The best copy had a flipped bit at their new place. `recover` listed 24 items as lost, though the lagging copy had them at their old place.

## Cause

Loans cover only the block's keys. The search for harmed items would have looked further, but by then the new ranges have replaced the lagging copy.

## Fix

While any ground has a bad block, the command first takes from each lagging copy the items that the best one lacks, and keeps them as spares. The search for a harmed item looks there too.
Lending them outright would bring back deleted items whose home lags as well. Keeping the lagging copies would need a second place on the disk for the same keys.

The first fix gave a spare to any item that looked harmed. A model trying to break it brought back 660 dropped items, of which only the note of a move was left. An older test showed that a folder from before
an earlier recovery gave deleted values. A spare is now used only if the item's home has it in a bad block, and only copies from after the last recovery give any.
So an item whose home has a bad block too is still lost, and listed only while a note of it is left: two testers showed that on real processes. Using a spare there too, unless the best copy's floor or the home's readable rows deny it, is left to try.

The spares are in the command's memory, up to a quarter of a pass. They were first counted by their encoded size, and 450,000 tiny ones ran a small heap out of memory (`SparesTest`). What does not fit, or is needed after an interruption, is still listed as lost.

## Cost

Up to three more rebuilds for each range with a lagging copy, in a recovery that meets a bad block.

## Test

`SoundCopyScenarioTest.anItemThatMovedIntoTheBlockGoesBackToWhereTheSoundCopyHasIt`, within a range and across two. The interruption and the damaged home are expected failures there.
