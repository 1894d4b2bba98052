# Around the restore of one layer, searches missed acknowledged writes

## Found by

A model testing the archive.

## How it showed

For up to 0.9 s at the end of each restore, puts were saved that a search of all layers did not find. After a kill of the command at its start, that lasted.

## Cause

The ground hides the layer and the homes refuse its writes, and nothing ordered the two. Homes opened at the cut of the last drop, a round before the ground. The command closed the ground first.

## Fix

A claim closes only the homes, and the ground follows once the restore is certain. Homes open at the clearing, after the ground. A read that meets that last step waits for it, or a second run would take the closed home without a record for a loss.

## Cost

The layer opens to writes two rounds later. The end is mended from cluster version 6 on.

## Test

`LayerRestoreScenarioTest#noHomeTakesAWriteOfTheLayerWhileTheGroundHidesIt`.
