# A running replica could not answer for a moment after its leader stopped

## Found by

A model mending [late expiry](late-expiry-after-short-leaders.md), whose fix shifted the simulated runs. Another diagnosed it.

## How it showed

In 2 of 300 simulated deaths or pauses of a leader, one survivor's lease ran out 52 ms before it got the next.

## Cause

An idle leader sends each follower a batch every beat, of three ticks, and not at the same moment. So one follower may have last heard it a whole beat before the other, and its lease ends that much sooner.
It sought election in time. But the other refused its vote until it had itself heard nothing for an election time less one tick.

## Fix

A voter stays loyal for an election time less one beat (`Roles.heard`). In 800 simulated failures no lease then came within 50 ms of its end. No answer's safety rests on that wait.

## Cost

A leader that one follower has not heard for a whole election time can be deposed once the other has not heard it for 0.7 s, not 0.9 s.

## Test

`ElectionTest.aVoterThatHeardTheLeaderABeatLaterDoesNotHoldUpTheElection`. `LivenessScenarioTest.writesGoOnWithinASecondAndAHalfOfADeathAndSearchesAllTheWhile` showed it with seed 10.
