# The status said "drained" too early

## Found by

A model testing the feed, on real processes.

## How it showed

After `meander drain --no-wait`, the status said "Servers that are drained: stop them" 21 s before a drain that waited returned. Stopping them then ended a lagging cursor.

## Cause

The status had a rule of its own, which counted only replicas.

## Fix

It asks `Roster.isHistorySource`, as the drain does, and says `draining` until then. That costs nothing.

## Test

`FeedScenarioTest.aDrainWaitsForNewServersThatAre`.
