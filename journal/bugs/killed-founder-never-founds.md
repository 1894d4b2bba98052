# A founder that was killed in its first start never founded

## Found by

A model testing losses of power.

## How it showed

After a `kill -9` at the wrong moment `--init` did nothing, and all servers waited for each other.

## Cause

The file `joined` was written once the cluster existed in memory, before the checkpoint that saves it. The file was not synced either, and a founder that lost it did not open its own data until its seeds answered.

## Fix

The file is written, and synced, once the cluster is on the disk. Until then the founder shows the cluster to nobody. It opens its data before it asks anyone. A server that ignores `--init` because of the file says so.

## Cost

None. A folder that 0.3.0 left in that state needs its file `joined` deleted.

## Test

`FoundingScenarioTest.aClusterIsNeitherShownNorCalledSavedBeforeItIsOnTheDisk`.
