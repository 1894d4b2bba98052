# Reads that waited were limited in number, but not in size

**Found by** a model testing the guards against bad input, by reading. It was not shown on real processes.

**How it showed.** In the simulator, a server whose disk was slow kept every one of a flood of 32 KB queries, up to 20,000 for each thread.

**Cause.** `ReadQueue` counts reads, which are most often some dozen bytes. One with a polygon, or many layers or spans, keeps its whole frame and what was made of it.

**Fix.** `Reception` charges each read of over 1 KiB to a total for the server until it is answered, and refuses it as `overloaded` when that is spent.
Writes had a twin: one that waits keeps its whole request, of which `WriteRoom` counted only the unfinished writes. It now counts the requests too.

**Cost.** With a heap of 400 MB, about 200 polygons of 2,000 vertices may wait at once. The factor of eight between a request and its memory is a guess.

**Test.** `HeapScenarioTest.largeReadsThatWaitAreRefusedOnceTheyFillTheirRoom` and `aWriteThatWaitsCountsWithTheWholeRequestThatItKeeps`.
