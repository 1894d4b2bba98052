# A watch that was stopped in its listing left ghosts

## Found by

A model testing feeds and watches, on real processes.

## How it showed

`meander watch --cursor-file` is killed while it lists 4,000 bikes. Half of them leave, and it is started again. Some hundreds had an `enter` and never a `leave`.

## Cause

A cursor from the listing says up to which name it has come. The resumed watch hid all changes of later names, and listed those anew. That is right only if the caller has had nothing beyond its cursor, and one that saves it after each page nearly always has.

## Fix

A resumed watch gives every `leave` since the cursor's time, also for names that it has yet to list. Whatever a caller got after that cursor is then either listed again or taken away.

That still left a kill within the first page, when no cursor has been saved. The command now saves one before it prints anything (`Watch.cursorBefore`).

Repeating the listing as it was would have needed no lone `leave`. It cannot be done: the history keeps no value of a row that has gone.

## Cost

A caller that resumes within the listing may get a `leave` for an item that it never had. Both checkers now allow just that: in a resumed call, before the first `ready`, for an item that has not entered.

## Test

`WatchScenarioTest.aCallerThatResumesFromAnyEarlierCursorEndsWithWhatASearchFinds` and `FollowCommandTest.anItemThatWasListedBeforeAKillGetsItsLeave`.
