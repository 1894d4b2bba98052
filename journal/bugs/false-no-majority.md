# After a change of the control range's leader, `status` advised `recover`

## Found by

A model testing access and monitoring.

## How it showed

In every rolling restart, for under half a second, `status` said that ranges had lost their majority, and to bring back servers that were running.

## Cause

A new leader has heard from nobody. The list of servers knew that and said `unknown`, but the problems counted every server that was not up as absent.

## Fix

Both ask one test. A range whose majority is only unheard gets a problem of its own, whose remedy is to ask again. `serving` stays false for that
moment: true would be a guess, and a rolling restart goes by it.

## Cost

None.

## Test

`SignalsScenarioTest.aNewLeaderOfTheControlRangeReportsNoLostMajority`, which failed before.
