# An outage of ground used up the keys of its pending writes

## Found by

A model testing the operator's tools.

## How it showed

Callers moved items and added 1 to a field, under request keys. Some ground lost its majority for longer than `keys.retention-ms`, while the homes worked. Each caller repeated its request every 2 s, as the manual says.
When the ground came back, the last repeat was applied a second time: 5 and 39 of 60 adds with a retention of 10 s, and 12 with the default and an outage of 11.5 minutes.

## Cause

A receipt is made when its write is logged, and ages for as long as its home works. But a repeat is answered only once the ground has followed the first try. So the receipt could expire before any repeat was able to see it.

## Fix

A period of a home ends only when the ground has followed all writes that were logged in it (`KeyedWrites.isPeriodOver`). The leader alone decides that, so no entry has changed, and it holds before `upgrade` too.

The exact way is to write the receipts of pending changes anew in each period. That was not built. A pending change does not know its key, so a new leader would have to search all receipts for it, and followers need not have those in memory.

## Cost

While any ground is out, no key of a home with a write pending there expires. So an outage of ten minutes doubles those homes' receipts, and a longer one can fill their room. Keyed writes are then refused as overloaded, also on sound ground.

## Test

`RequestKeyScenarioTest.anOutageOfItsGroundDoesNotUseUpAKey`. Its first two forms passed without the fix. An add to an item that exists is not logged while its ground is away, and no home logs anything while half of the cluster is.
