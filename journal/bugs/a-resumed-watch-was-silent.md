# A resumed watch sent nothing while it caught up

## Found by

A model testing the clients and the command line.

## How it showed

A watch with a rare condition was resumed after 2.4 million moves. No byte came for over 10 s, so a caller with a timeout began again from the same cursor, without end.

## Cause

Only a watch that was ready offered its cursor in a quiet time.

## Fix

One that has got past its cursor does so too, unless it has items to list. The cursor is the one that an event at that place would have had. A watch that is still listing has no such cursor, and stays silent.

## Cost

None.

## Test

`WatchStartScenarioTest.aWatchThatCatchesUpForLongGivesCursorsFromWhichAnotherGoesOn`.
