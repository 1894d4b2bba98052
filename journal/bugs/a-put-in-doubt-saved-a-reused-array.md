# A put that timed out saved another item's value

## Found by

A model testing the clients.

## How it showed

Threads reused one array each for their blocking puts, with a timeout of 0.5 s, while a server was paused for 0.8 s. In 3 of 9 rounds, 14 items were saved with the value of their thread's next put.

## Cause

A request wraps the caller's array, since a link encodes a message as it takes it. A request for a link that is still opening was kept as it was, and encoded later.
That was safe while a write ended only with its request. [An earlier fix](doubt-spreads-to-later-writes.md) ended each write at its own deadline, and so gave the array back while the request still had it. No release has the bug.

## Fix

`Calls` copies a message that must wait for its link. Copying in `put` would have left `Write.put`, whose array is also free once the write has an outcome.

## Cost

One copy of each request that meets an opening link.

## Test

`OpeningLinkTest`.
