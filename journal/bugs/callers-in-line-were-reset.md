# A gateway reset the callers that waited in its line

## Found by

A model trying to break the fix for [a busy gateway](a-busy-gateway-never-came-back.md). No release had this bug.

## How it showed

4,000 connections each kept one put of 5 KB in flight, through a gateway with a heap of 256 MB and with no fault. In 8 s it reset 64,962 connections, and refused 20,158 of 116,132 calls.
0.7.0 reset none, and refused 2,172 of 147,469. A reset leaves a write in doubt, and the manual allows one only for a slow caller.

## Cause

A request joined the `CallerLine` after it had been decoded. Decoded input counts 16 times its last 4 KiB, so each of those callers held over 64 KiB, and 1,500 filled all the room there is. Input that has been read cannot be refused, so the next was reset.
That rule was written for the few callers that pipeline. The line made it everybody's, and its test gave the gateway 1 GiB.

## Fix

- **Input waits as bytes.** A turn is needed to decode, and no longer to begin what has been decoded, which is at most 4 KiB a connection.
- **Input that there is no room to keep does not wait.** The line may hold input while half of the room is free, and 2 KiB of a caller always. Any other is decoded at once, and so is served or refused as in 0.7.0.

The first rule alone only moves the limit, since a socket's read may take 256 KiB. With the second alone, even a get would count over 2 KiB, and would leave the line just when the gateway is busiest.

The same load then met no reset, and 1,924 of 153,433 calls were refused. With 8,000 connections it was 2,978 of 136,565. Each is one run on six cores that a server, the gateway and the load shared.

## Cost

While half of the room is taken, callers with over 2 KiB of input can make a pass longer than 10 ms. The links outlast that, since a thread's lateness does not count against them.

## Test

`CallerLineTest.noneIsResetForWantOfRoomInTheLine`.
