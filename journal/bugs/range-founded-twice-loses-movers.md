# A range that `recover` founded twice lost the items that had moved to it

## Found by

A model testing the operator's tools.

## How it showed

Six servers were restored from snapshots, between which 20 items had moved. `recover` was killed after it had founded the ranges. Two servers of the items' new range then lost their disks.
The next run listed the items as lost, though their old range had kept their rows. It showed in 5 of 10 runs on real processes.

## Cause

A revival raises a range's floor, and records the copy's own in `floor_when_lost`. The second revival recorded the raised one. So the ground seemed to have had the items and forgotten their deletes, and their kept rows were not asked for.
What the ground and the homes record of drops, and a home's mark, were overwritten in the same way.

## Fix

If the copy is itself revived, and its log does not release it, the new range keeps those records as they are. The first guess went by the copy's applied state alone, which misses a release at the end of its log.

## Cost

None.

## Test

`SnapshotMoversScenarioTest.anItemIsSetBackThoughItsNewPlaceIsFoundedTwice` and `aRangeThatIsFoundedTwiceTellsOfTheCopyThatWasLostFirst`.
The second checks the records of drops, and not what becomes of a drop's items. `soDoesAHomeThatHasBeenMendedInBetween` covers a home's mark. On real processes, 3 of 3 runs set all 20 items back.
