# Saved writes were reported as refused when their reply passed 16 MiB

## Found by

A model testing the core, with no fault.

## How it showed

100 shapes with long ids overlapped. A batch had 3,000 puts with `outside`, of which nine in ten lay in them. Most of the batch ended as `too_large`, "ask for a smaller area", though 205 to 300 of those puts were saved.

## Cause

Each conflict names up to 100 zones, and nothing bounded their sum in one reply. `Caller` replaces a reply that is too large with a refusal, which is right only for a read. The client gave that refusal to every write of the request.
Adds have the same fault, since each returns its item's fields.

## Fix

A reply takes 8 MiB of results. Any further one that is large is given as in doubt, so the client repeats that write, and is answered from its receipt. That is what follows a lost reply anyway, and so it needed no new message.
Cutting the list of zones short would have been simpler, but the manual promises the first 100, and an add's fields cannot be cut.

## Cost

Such a batch takes a round trip for each 8 MiB of its results, and its conflicts are judged again.

## Test

`LargeResultsScenarioTest`.
