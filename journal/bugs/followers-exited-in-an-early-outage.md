# Commands that follow changes exited in an outage near their start

## Found by

A model testing the clients and connectors, on real processes.

## How it showed

`meander watch` and `meander changes --follow` with a good cursor file exited 5 if they started in an outage. So did a quiet watch that had resumed just before one.

## Cause

A watch waited only once its cursor had changed, and `changes` made its first call outside its loop of retries.

## Fix

They wait whenever they have a cursor. The cost is that a wrong address then makes them wait too, saying why each time.

## Test

`FollowCommandTest.commandsThatResumeInAnOutageWaitForItsEnd`.
