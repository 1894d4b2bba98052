# Dead servers that held nothing stopped all expiry

## Found by

A model testing writes. Another, testing the core, found that the refusals came too late.

## How it showed

Four times, one of three servers dies and a new one takes its replicas. After a rolling restart no item expires, and every write with a time to live fails.
They fail as `outcome_unknown` and not as refused, and plain writes of the same requests with them.

## Cause

The survey of clocks needed readings from most servers that were not written off, and a dead server is written off only when it is drained or its name is taken.
A home held a write for the time for 4.5 s, and its client waited for 4.

## Fix

The survey leaves out servers that are silent and have no replica. A server holds writes for 3.5 s from the first that waits, and then refuses them at once until it knows the time.

## Cost

While a server is silent, the control range's leader looks through the map every 3 s.

## Test

`ExpiryScenarioTest.deadServersThatHoldNothingDoNotStopTheTime` and `withoutTheTimeAWriteThatNeedsItIsRefusedAndAnExportWaits`.
