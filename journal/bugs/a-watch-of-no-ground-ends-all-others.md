# A watch of no ground ends all others

## Found by

A model reviewing watches, on a local cluster.

## How it showed

A watch of a box, with a centre and a radius that do not reach it, gave nothing for 10 s. Then it and the other watches of that gateway failed with an `IndexOutOfBoundsException`. The code was `unavailable`, which tells its caller to do it again.

## Cause

Its covering is empty. A round of the history ends with its last reply, so this one never did, and threw when it looked for a range to blame. A throw fails every call of its thread.

## Fix

Such a watch reads the ground of its centre, from which its cursors get their time. No item matches.

## Test

`WatchScenarioTest.aWatchOfNoGroundIsReadyAndStaysQuiet`.
