# A write in doubt overwrote a later, saved write of the same client

## Found by

A model testing the identities of servers and clients.

## How it showed

A gateway's monotonic clock runs 4.5% fast, and it is cut off for 10 s. A connection's `GEOADD` ends `outcome_unknown`, and its next is saved. TCP then delivers the first, and the member goes back for good.

## Cause

Only a receipt of the same client id makes a late write stale. Stamps followed the highest lead of the servers' clock that any reply had ever shown, so a fast clock
took them ahead. When one was refused, the client began again under a new id, whatever was in doubt under the old one.

## Fix

- A client lists the items whose last write ended in doubt. Each keeps that id, with a higher stamp, until one of its writes is saved.
- A stamp follows the last reading of the server that it is sent to, which has always just been heard. So neither a fast clock nor one stray reply takes stamps ahead.

The first fix never changed the id once any write had been in doubt. A model that tried to break it restored the cluster from snapshots, which took the servers' clock back, and that client could write nothing.

## Cost

Each thread of a client lists up to 16,384 items. If it must forget one, or loses its writes to a throw, it keeps its id for 20 minutes, by when TCP has given up on the request.
If the servers' clock falls behind a write in doubt, that item [needs cluster version 2](item-in-doubt-blocked-after-restart.md).

## Test

`WriteInDoubtTest.theItemsNextWriteOutranksItThoughTheStampsHaveRunAhead` and `aClockThatWasAheadInOneReplyLeavesNoTraceInLaterStamps`.
