# Under ZGC, large replies filled a small heap before `maxAnswerBytes` stopped them

## Found by

A model testing the clients, as it checked the fix for [G1](large-values-overfill-a-clients-heap.md).

## How it showed

An application with `-XX:+UseZGC -Xmx200m` searched 160 MB of values of 530 KB. The call ended as `UNAVAILABLE`, with an
`OutOfMemoryError` on the client's thread, and not as `TOO_LARGE`.

## Cause

The client counted a reply by G1's rule alone. ZGC gives an array 2 MiB of its own if it is over 512 KiB in a heap under 256 MiB, or
over 256 KiB in a heap under 128 MiB.

## Fix

`ArraySpace` counts such a reply as 2 MiB. It asks for the collector only in those heaps, and as the client is made: a class that first
initializes in a full heap may fail for good.

A model that tried to break this found a regression: on a runtime without `java.management`, a client with a small heap could not connect. It now asks only if that module is there.
It also found that `-Xmx255m` still overfills, since ZGC chooses its pages before the heap is rounded up to 256 MiB.

Later both holes were closed by doubting in one direction: a heap that is reported as exactly 128 or 256 MiB counts as just under that, and a runtime that cannot name its collector counts as ZGC.
Counting so under every collector would have deleted the question, but would cut G1's answers in heaps of up to 128 MiB to an eighth.

## Cost

None with a known other collector or a larger heap, beyond that one question. Under 128 MiB with ZGC a full page of the default size counts
as 2 MiB, so an answer may be refused at an eighth of `maxAnswerBytes`. A lower `pageBytes` avoids that.

## Test

`LargeValuesTest.theyCountWithWhatTheyTakeOfASmallHeapUnderZgc`, and the one after it.
