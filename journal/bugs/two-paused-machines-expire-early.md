# Items expire early after two machines of three were paused, though the third ran on

## Found by

A model trying to break [the fix for paused machines](a-pause-in-an-outage-expires-early.md).

## How it showed

The control range's leader and one other were paused for 10 s with their clocks, whose wall clocks were then set right 1.5 s apart. In 11 of 17 pauses, items put up to 4.4 s after the waking went up to 6.4 s early.

## Cause

By reading: `ClockSurvey` drops its readings after a pause, but does not wait for the third server's, and takes the two stale clocks for most. The time goes back, and then forward again.

## Fix

This is open, and no fix was attempted. The survey could wait for every server in reach after a pause, and prefer one that has run on.

## Cost

None.

## Test

`PausedTimeScenarioTest.norIfTwoOfThreeWerePaused` is expected to fail.
