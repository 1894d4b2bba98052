# A search over large values filled the client's heap before `maxAnswerBytes` stopped it

## Found by

A model testing the clients.

## How it showed

A search over 160 MB of values of 530 KB, with a heap of 256 MB, threw `OutOfMemoryError` in the application. As many bytes in values of 100 KB ended as `TOO_LARGE`.

## Cause

A reply counted with its length. G1 gives an array of half a region or more whole regions, so half the heap by that count was all of it. Servers set large regions for this reason, and applications do not.

## Fix

A reply or a row of 512 KiB or more counts as the next power of two, which no size of region exceeds.

## Cost

With larger regions or another collector, such an answer is refused at as little as half of `maxAnswerBytes`.

## Test

`LargeValuesTest`.
