# A burst of hard polygons stops a cluster

## Found by

The journal [had admitted](../fields.md#the-limit-on-a-polygon) that one polygon holds a thread, and the README listed it as a pause of 0.4 s. The model leading the fixes then sent sixty at once to real servers.

## How it showed

Sixty searches, each in its own polygon of 660 long, thin holes, went to three servers. Another client's put ended `outcome_unknown` after 10 s,
and searches failed for want of a majority. Searches need only a read token.

## Cause

A polygon was checked and indexed on the thread that read the request, before any queue. That may be the loop that runs the ranges. It read one request after another,
0.3 s each, and sent no heartbeat between them. The gateway did the same on a thread that its other connections share.

## Fix

A polygon of over 1 KiB that is not cached goes to a `BackgroundQueue`, on the server and in the gateway. Each thread has one, which builds one polygon at a time on another thread.
Connections take turns, and what has waited 5 s is refused.

A faster check was the first idea. Three fifths of the time is S2's test of each pair of loops for nesting, which cannot be left out of its check, and the rest
would still be 0.1 s a request.

The wait does not count in the window of notes that the server sends. It need not: the client compares the window with its own clock, as for a slow network, and asks again.

## Cost

A large polygon that is new starts a thread, about 0.1 ms. With the same burst, the other client's slowest put and search took 73 ms; 57 of the sixty were answered and three refused.

## Test

`LargePolygonsTest`, for the server and the gateway; both cases fail if every polygon counts as small. It replaces an expected failure that timed the build itself. `BackgroundQueueTest` has the turns and the refusal.
