# A write in doubt came after the same client's drop

## Found by

A model testing the clients suspected it. A model fixing expiry showed it on real processes.

## How it showed

With a timeout of 0.5 s, a proxy held a put until it ended as `outcome_unknown`. The same client then dropped the layer, which succeeded, and the proxy let go. The item was back, 8 times of 8.

## Cause

A drop makes its layer's writes stale only if they were stamped 2 s before it, so that retries beside it still find their receipts. A write in doubt can be younger than that.

## Fix

A client knows the highest stamp of its writes in doubt, over all its threads. If the name that a drop is given would not outdate that, the drop waits and asks for another.

Making all earlier stamps stale would have ended other clients' retries as `outcome_unknown`, and changed what a logged entry does.

## Cost

A drop waits until the client's last write in doubt, of any layer, is 2 s old. With the default timeout it nearly always is. No server changes.

If the servers' clock has gone back behind that write, the drop waits 4 s and goes on, and the write can still come after it.

## Test

`LateWriteScenarioTest`. The case of a clock that has gone back is an expected failure, `VersionClockScenarioTest.aWriteInDoubtDoesNotOutliveItsClientsDrop`.
