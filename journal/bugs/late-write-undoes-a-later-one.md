# A write in doubt overwrote a later, saved write of the same client

## Found by

A model testing the identities of servers and clients.

## How it showed

A gateway's monotonic clock runs 4.5% fast, and it is cut off for 10 s. A connection's `GEOADD` ends `outcome_unknown`, and its next is saved. TCP then delivers the first, and the member goes back for good.

## Cause

Only a receipt of the same client id makes a late write stale. Stamps followed the highest lead of the servers' clock that any reply had ever shown, so a fast clock
took them ahead. When one was refused, the client began again under a new id, whatever was in doubt under the old one.

## Fix

- A client keeps its id once a write has ended in doubt, and while any is in progress. Each stamp is above all of its item that have taken effect or yet may.
- A stamp follows the last reading of the server that it is sent to, which has always just been heard. So neither a fast clock nor one stray reply takes stamps ahead.

Keeping one rising stamp for all items was the first plan. But the servers' clock can go back when they all restart, and one write in doubt would then have held up every write of a gateway.
So stamps in doubt are kept by the item's hash, in 1,024 buckets, and refused ones are given back.

## Cost

8 KB for each thread of a client. If the servers' clock falls behind a write in doubt, one item in 1,024 is refused to that client until it has caught up. No server changes.

## Test

`WriteInDoubtTest.theItemsNextWriteOutranksItThoughTheStampsHaveRunAhead` and `aClockThatWasAheadInOneReplyLeavesNoTraceInLaterStamps`.
