# Changing fences lost enters

## Found by

A model testing watches, on real processes.

## How it showed

Bikes move between two docks in two ranges, while the fences are changed as the manual says. Of 11,483 moves, 244 had a `leave` but no `enter` from either call.

## Cause

A move is a put and then a departure, and its events are given at the departure. The old call said `ready` while it held a put whose departure had not come, and was then ended. The new call had begun after the put.

## Fix

A call for fences says `ready` only when each put up to its goal has been judged. The new call's start is a closed time, so every put before it is within the old call's goal.

The new call cannot give the `enter` in its place: a departure has no value, and the put may be from before the layer was recorded.

## Cost

A resumed call's `ready` waits for the moves under way, usually some milliseconds. If the home of one has no majority, the call fails as `unavailable`.

## Test

`WatchScenarioTest.fencesThatAreChangedInTheMiddleOfMovesLoseNoEvent`.
