# A replica that was still reading its rows held up the writes of its range

## Found by

A model reviewing the simulator.

## How it showed

A server with a slow disk restarted, and the leader died. Writes waited 7 s, though the third replica was sound. With the leader alive, they were refused as the planner kept offering the range to that server.

## Cause

Such a replica could win an election, and kept the lead until its whole disk counted as stuck. It ignored an offered lead in silence, so each offer stopped writes for an election time-out.

## Fix

A leader that cannot begin for want of its rows hands over, to each fit voter in turn. A replica that declines says so, and the leader takes writes again at its next tick. Waiting for one page
counts as well as loading the whole range, once it has lasted a quarter of an election time-out.

The first half alone was not enough: the planner then offered the range straight back. Keeping such a replica out of elections was not tried, since it may have the only log that can win.

## Cost

One field between servers, which 0.3.0 ignores.

## Test

`LoadingLeaderScenarioTest`.
