# A long Redis pipeline deadlocked at 1.5 MiB of unread replies

## Found by

A model testing the clients and connectors, with Jedis.

## How it showed

A pipeline of a million `GEOADD`s, whose replies are 4 MB, hung and was reset after 106 s, with part of it saved. The documents promise that the gateway reads on until 32 MiB are unread.

## Cause

Each reply was a buffer of its own, and Netty counts 96 bytes more for each towards its water mark. So `:1` counted as 100 bytes.

## Fix

Once 64 KiB are unread, `Outbox` gathers replies into buffers of that size, and sends the rest when the write before it has ended. Raising the mark would have hidden a real cost, since those buffers do take that memory.

## Cost

One more copy of each reply, for a caller that is behind.

## Test

`RedisClientsTest.aPipelineOfMillionsOfShortRepliesIsReadToItsEnd` was reset after 78 s without the fix.
