# A drained server took data again

## Found by

A model testing the operator's tools.

## How it showed

Three drained servers were cut off for 40 s before they were switched off. They joined as new servers, got half of all replicas, and a quarter of the items went with their disks.

## Cause

A drained server that is silent is taken for switched off, and is written off. A server that learns that it is written off starts again empty, whatever the reason was.

## Fix

The roster records that a server was being drained, and such a server exits with 2. Its own memory would not do, since it may have been drained while it was down. An empty disk that takes the name of a draining
server is drained too. `cluster start` goes on without a server that has left.

## Cost

The record is new in the log, so this holds from cluster version 2. To add such a server again, it needs a new folder.

## Test

`DrainScenarioTest`, `ClusterLifeTest.aClusterStartsWithoutTheServerThatHasLeftByADrain`.
