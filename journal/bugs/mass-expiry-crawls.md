# When many items fell due at once, expiry crawled and clients were refused

## Found by

A model testing the core under faults.

## How it showed

With default settings and no fault, 300,000 items fell due together. Deletes went at exactly 320 a second for each home, for minutes, and a tenth of
another client's puts were refused.

## Cause

Expiry offered thousands of deletes at each tick, through the clients' admission. Once the queue was late it refused most, and a queue is prompt again
only after a tick without a refusal, which never came. The few that were admitted finished within the tick, so the queue was empty when observed, and
got the 32 credits of a short queue.

## Fix

Expiry asks both queues before it starts a delete (`Admission.invite`). A late one invites 32 a tick and gives the
credit for them, so they cause no refusal and the queue becomes prompt again. Inviting none while late would have been simpler, but then nothing would
ever expire on a disk that is always slow.

At first a prompt queue invited any number, which made it late again: the test failed with 2 of 8 seeds. It now invites half as many again as finished in the last tick, or
half as many once its oldest write is halfway to being late, and all 8 pass.

## Cost

While clients keep a queue late, expiry on it does 320 a second.

## Test

`MassExpiryScenarioTest`, which failed before.
