# A new client took another cluster for its own

## Found by

Two models, testing the clients and the operator's tools.

## How it showed

One address of three had gone to a server of another cluster. A third of new clients used that: searches were empty, and puts were saved there. Beside a founder with an empty disk, a quarter of a gateway's
connections failed for good.

## Cause

Each thread took the cluster of the first address that answered. New servers did the same. A client that knew its cluster failed a call as unauthorized when it met the stray.

## Fix

`Canvass` asks up to five addresses and goes with most of them. A cluster that has only ever had one server loses to any other, and a tie is refused. All threads of a client share the result. `Calls` turns
another cluster's reply into a request that was not sent.

If only servers of one other cluster answer, nothing tells a client so, unless it has credentials or the cluster's id.

## Cost

One more round trip and a few more connections at the start. Up to 1 s more if most addresses are silent. A cluster of one server is refused if it is given among addresses that do not answer.

## Test

`FirstContactScenarioTest`, `FoundingScenarioTest.newServersPassOverALoneStrayAmongTheirSeeds`.
