# A write in doubt came after the same client's drop

## Found by

A model testing the clients suspected it. A model fixing expiry showed it on real processes.

## How it showed

With a timeout of 0.5 s, a proxy held a put until it ended as `outcome_unknown`. The same client then dropped the layer, which succeeded, and the proxy let go. The item was back, 8 times of 8.

## Cause

A drop makes its layer's writes stale only if they were stamped 2 s before it, so that retries beside it still find their receipts. A write in doubt can be younger than that.

## Fix

A client knows the highest stamp of its writes in doubt, over all its threads. If the name that a drop is given would not outdate that, the drop waits and asks for another.

If the servers' clock has gone back, a stamp may be too far ahead to wait for. The client then first sends each such item of the layer a write whose condition cannot hold (`Outranking`).
Its receipt makes the write in doubt stale, and lasts until the clock has passed it, through the drop too.

Making all earlier stamps stale would have ended other clients' retries as `outcome_unknown`, and changed what a logged entry does.

## Cost

A drop waits until the client's last write in doubt, of any layer, is 2 s old. With the default timeout it nearly always is. No server changes.

If the servers' clock has gone back behind that write, the drop waits 4 s. It ends as `unavailable`, with nothing deleted, if it cannot outrank the write: before cluster version 2, while the item's home is away,
or within 20 minutes of a doubt that the client could not list.

## Test

`LateWriteScenarioTest`, and for a clock that has gone back `VersionClockScenarioTest.aWriteInDoubtDoesNotOutliveItsClientsDrop` and `aDropThatCannotOutrankAWriteInDoubtDeletesNothing`.
