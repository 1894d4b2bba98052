# A range that moved off its leader had no replica to search

## Found by

A model recording clients under faults.

## How it showed

A range moved off its leader while its two other voters lagged or were dead. Every search and get failed as `unavailable`, for 20 s in one run, while writes succeeded.
It came by itself in 8 of 12 restarts of a zone in a cluster of twelve.

## Cause

A leaving replica gives its lease back once the newcomer has one. The newcomer is still a learner then, and clients ask only voters. As a rule the leader answers them. Here the leader
was the one to leave, and had nobody to hand over to, so no voter had a lease.

## Fix

A leader keeps its lease until it has handed over. Having clients ask learners would also do, but not for the clients of 0.3.0.

## Cost

The old leader gives its lease back to its successor, which adds one entry of the log to such a move.

## Test

`LeavingLeaderScenarioTest`.
