# Items expire early after three machines of four were paused, though the fourth ran on

## Found by

A model testing the core, with the case of [two machines of three](two-paused-machines-expire-early.md) on an even number of servers.

## How it showed

Three machines were paused for 9 s with their clocks, whose wall clocks were then set right about 0.5 s apart. In 20 of 45 pauses, items with 5 s to live that were put just after the waking went up to 4.8 s early.

## Cause

Deadlines were counted from the earlier time, which most servers had kept. While two wall clocks of four are right, `ClockSurvey` also sends the times kept by the servers that trust theirs.
One whose wall clock has just leapt does not, so that could be the later time of the fourth alone. A server in doubt took it for both its bounds, and deleted what it had just saved.

## Fix

The lower bound of those kept times is held to the time that the survey last told, as the majority's already was. The upper bound is not, since a later one makes nothing early.

The finder proposed that no second-hand time raise the lower bound of a server that has one. That was not tried: by the code, a machine that wakes during an outage would then expire its items late by its pause.

## Cost

No message is added. As before, the upper bound can go back and forth for about 3 s, and items put meanwhile can go late by the pause.
The limit is known only to the leader that told the time. A change of the control range's leader within those seconds was not tested.

## Test

`PausedTimeScenarioTest.norIfThreeOfFourWerePaused` lost 38 items in 7 of its 24 pauses without the fix. A first version passed without it: its items outlived the pause, and the time is ahead for a moment only.
On real processes, no item went early in 12 pauses with the fix.
