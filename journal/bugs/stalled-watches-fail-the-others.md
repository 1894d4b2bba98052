# Watches that are not read fail the others

## Found by

A model reviewing watches.

## How it showed

Twenty watches of a client with a `maxAnswerBytes` of 16 MiB are not being read, and one value of 1 MB is put in their area. A watch of other ground, whose caller keeps up, then fails as `overloaded` at its next large value.

## Cause

A watch stops taking records at 8 KiB, but only after the event that passed that mark, and a listing is never cut short. So stalled callers could hold nearly all of the memory, with no time limit. Whoever asked for more next was refused.

## Fix

While several watches hold over half of it, those whose callers have taken no page for a second end as `overloaded`, and can be resumed.

In that second, another call could still be refused. So once they hold three quarters, those that were read longest ago end at once. The cost is that a watch which is being read may end there too, and has to be resumed.

## Test

`WatchScenarioTest.callersThatDoNotReadLeaveMemoryForOneThatDoes`, `WatchNeighbourScenarioTest.watchesThatHaveOnlyJustStalledLeaveMemoryForASearch`, and the mutation `watch-stalled-callers`.
