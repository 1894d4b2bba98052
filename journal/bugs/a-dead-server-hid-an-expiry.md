# A dead server hid a cursor's expiry

## Found by

A model testing the feed, on real processes.

## How it showed

One server of three is killed before any layer is recorded. A feed then falls behind by more than `history.mb`. Each call failed as `unavailable`, since the history "may be on" the dead server, so the consumer never took a snapshot.

## Cause

A leader that lacked the history named all members of the range, and the client waited for each.

## Fix

A leader that has deleted the cursor's time also says which members it has not heard since before then, by their saved clock ceilings. The client still asks those, but does not wait for them.

## Cost

A member may have had the history without this leader hearing it, if their link was cut or they shared no range yet. If it is then down too, and all others have deleted that time, the cursor expires though waiting might have helped. A leader that has restarted since the cursor's time knows nothing, and the client waits as before.

## Test

`FeedScenarioTest.onePastTheCapWaitsOnlyForAServerThatWasUpAtItsTime`.
