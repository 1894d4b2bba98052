# Every kind of search through every door

## The question

The short path was built for circles through the Java client. Most users come through HTTP or Redis, and also ask for boxes, polygons, filters and single items. Is any of those dear, or dearer than in 0.6.0?

## The method

Three servers and a gateway share six cores, and the callers have two. The machine's other cores were busy. There are 600,000 items, each with a UUID, a value of 108 bytes and one field. 32 callers, or 8 for large answers, each wait for
their answer before they ask again. A figure is the µs of the servers and of the gateway or the client together, without compilers and disk threads, over 1 s. Like runs differ by a fifth.

DOORS

## The worst gap: polygons

A polygon of eight corners cost four to five times as much as a box with the same answer. Its covering took 72 µs in the client and as much again in the server, since S2 tests dozens of cells against the outline.

Both ends must agree on a covering only when an answer is put together from parts. So the short path now takes the covering of the circle around a polygon, if that has a radius of 2 km or less. If the rough one meets ground that the server lacks,
the search takes the general path with the exact one, as before. Boxes and polygons also take the client's short path now. What remains is checking the polygon at both ends, 16 to 23 µs each, and testing the rows near its edge.

Two smaller things came from the same profiles. Sorting was a fifth of a `GEOSEARCH` of 5,000 members, and now sorts longs as the client does. And JSON copied each value once more if its item's id was a packed UUID, which was a tenth of the encoding.

## HTTP's aim

**65 µs for 110 results is missed.** Of about 135 to 165, the kernel alone has some 50: the gateway sends 28 KB, and it and two servers each wake for a search or its ping. The text takes about 22, or 200 ns for an item with three doubles.
[Gathering](gathering-reads.md) would save some of the wake-ups, at the same price as in the client.

## Turns by grant

A gateway served its callers in the order in which their answers came. So under a flood, a small search waited for all the flood's encoding at each of its steps. Servers already gave grants turns, which did not help here.

Encoding now goes through a queue with a line for each grant (`EncodingQueue`), in slices of 250 µs between which the thread reads its sockets. Reads that wait for the gateway's window take turns too. A smaller window for each grant
would have been simpler, but slows a lone grant on a long round trip. The queue leaves no time unused.

One quiet caller, beside 64 of another grant, on a gateway of one thread with TLS. One run each, of 3.5 s. p50 / p99 in ms:

| The flood asks for | Before | After | Through another gateway, after |
|---|---|---|---|
| Nothing | 1.0 / 3.9 | 1.5 / 4.8 | |
| 1,000 items each | 15.5 / 40 | **3.1 / 14.5** | 1.5 / 8.7 |
| A filter that few items pass | 0.8 / 10.8 | 1.4 / 11.9 | 2.0 / 10.5 |

The flood got 23% and 30% fewer answers in the second run, but the calm row was slower by as much, and a later profile had the kernel's own functions slower too. We put that down to the machine's other work. FLOOD2
The tail is still three times calm. A sorted answer is sorted in one piece, a Redis reply is written in one, and `POST /v1/reads` does not use the queue.
