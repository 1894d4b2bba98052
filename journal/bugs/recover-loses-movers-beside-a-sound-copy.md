# `recover` destroyed moving items that a sound copy had

## Found by

A model testing the operator's tools.

## How it showed

Three servers were killed just after patches had moved some items. One never returned, and one of the other two had a flipped bit. Their logs were equal. After `recover`, 6 to 11 items were gone, in 5 runs of 5.

## Cause

The plan took the sound copy at the keys of the bad block, and the damaged one for the rest of the range. Each applied the log to its own rows. For a patch from a key in the block to one outside,
the sound copy moved the item out of the part that was taken from it, and the damaged one found nothing to move. A loan from a shorter log did the same.

## Fix

Between equal logs, a copy with no bad block at all wins. Where the damaged log is longer, its survey lists the versions of its patches, and the other copies lend the items that have those versions, at any key.
Replaying the log over them is safe, as any step may come late or twice.

Lending all rows would bring deleted items back. Replaying the longer log on the sound copy's rows would be exact, but works only while the two logs overlap.
The first test passed without the fix: a checkpoint had come between the patch and the kill.

## Cost

A damaged copy with patches in its log costs one more rebuild of each other copy.

## Test

`SoundCopyScenarioTest.anItemThatALoggedPatchTakesOutOfTheBlockArrives`. Two of its three cases fail without the fix; in the other, the tie happens to fall to the sound copy.
