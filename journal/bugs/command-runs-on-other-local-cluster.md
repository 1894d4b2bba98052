# `--cluster DIR` ran on whichever cluster had its ports

## Found by

A model testing the clients.

## How it showed

Two local clusters had the default ports. A drop for the stopped one deleted the other's layer, and exited 0.

## Cause

Only the addresses were taken from the folder.

## Fix

The file `joined` of each server names its cluster, and a command gives that to its client, which names it in every request. Servers refuse another cluster's requests. Where no file names it, as after 0.3.0,
only the addresses of the folder's running processes are used. `cluster.json` was the first choice for the id, but the older release rewrites that without fields that it does not know.

## Cost

None. A copy of a cluster folder has the same id and ports, which took [another fix](copied-local-cluster-acts-on-original.md).

## Test

`SamePortsTest`, `FirstContactScenarioTest.aClientThatIsGivenItsClusterUsesNoOther`.
