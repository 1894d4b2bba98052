# `explain` left out the server through which a search was sent

## Found by

A model testing the operator's tools.

## How it showed

With `reads.followers=0` and a broken link to the leader, 27 of 60 searches did not name the replica that passed them on. The first named the leader twice.

## Cause

A detour is a `Peer` of its own with the far server's name, and the trace listed peers.

## Fix

The trace adds a detour's relay, and lists each server once.

## Cost

None.

## Test

`OutOfReachScenarioTest.aSearchsExplanationNamesItsRelayAndNoServerTwice`.
