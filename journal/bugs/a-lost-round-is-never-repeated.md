# A quiet range never repeated a lost confirmation round

## Found by

A model fixing expiry, when writes with a time to live began to wait for such a round.

## How it showed

All machines woke from a pause, and their links had closed. A home's leader then waited for its round for good, and the write ended as `outcome_unknown`. A get waits for the same round.

## Cause

A round goes out in a heartbeat, and the next heartbeats repeat it. A quiescent range spares those. Only a later call, which starts a round of its own, ended the wait.

## Fix

No heartbeat is spared to a follower that has yet to answer a round that is not confirmed.

## Cost

None.

## Test

`ElectionTest.aLostRoundIsRepeatedThoughHeartbeatsAreSpared`.
