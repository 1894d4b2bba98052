# A server that died long ago keeps a cluster down after a loss of power

## Found by

A model testing the core, on real servers.

## How it showed

One of five servers died, and its replicas were rebuilt. Nobody drained it. Later the other four were killed together, and three came back. They stayed `waiting`, though every range had two sound replicas running.
With the dead one drained first, they served.

## Cause

A disk needs over half of its peers to speak for it. Every server that has not been drained can be a peer, however long it has been silent, so two of four were not enough.

## Fix

At first no change was made. The plain one is to leave out a silent server that holds no replica. But it is the waiting disk's own map that would say so, and that disk may be an old copy: the server may have come back since,
and gone on with the other absent one. Three old copies would then serve without those writes, where now it takes four. A drain is the operator's word that the server will not return, and silence is not.

It was [made later](../dead-peers.md) all the same. The map that says so is the one that the running servers have put together, and the dead one can have come back only while they were without power,
which the stated limit covers. `meander vouch` now takes any waiting disk too.

## Cost

None.

## Test

`PartingScenarioTest.aServerThatDiedLongAgoAndHoldsNothingIsNotMissedAfterALossOfPower`.
