# Items expire early after two machines of three were paused, though the third ran on

## Found by

A model trying to break [the fix for paused machines](a-pause-in-an-outage-expires-early.md).

## How it showed

The control range's leader and one other were paused for 10 s with their clocks, whose wall clocks were then set right 1.5 s apart. In 11 of 17 pauses, items put up to 4.4 s after the waking went up to 6.4 s early.

## Cause

The time went back to that of the paused majority, and then forward again, in two ways.

- `ClockSurvey` dropped its readings after a pause, and answered as soon as it had two. A woken server could so be given the third's time, and then make a majority for that.
- A report shows what its server had kept before the last answer. So the kept times could have a majority for the earlier time, and then one for the later.

## Fix

After a pause the survey waits for all servers, as a new leader's does. And the kept times cannot take it past the time that it has last told.

The wait alone passed with three servers, and lost 25 items in 12 pauses of three of five. Preferring a server that has run on was rejected by reasoning: if that one returns late, it takes the time forward past the deadlines counted meanwhile.

## Cost

If a server is silent when the control range's leader finds a pause of its own, woken servers wait for the time as long as under a new leader. As before, the time stands still while most machines do, so earlier items go late by the pause.

## Test

`PausedTimeScenarioTest.norIfTwoOfThreeWerePaused` and `norIfThreeOfFiveWerePaused`. It was not run again on real processes.
Both pass without the wait, and so did 48 other pauses. `twoThatWerePausedDoNotSettleTheTimeBeforeTheThirdCanReport` checks the wait itself.
