# A lone write against its floor

## The problem

A Redis pipeline of 500 `GEOADD`s that alternate with 500 `GEOPOS`es took [1.9 to 2.3 s, and 1.3 to 1.7 on 0.4.0](gateway.md#two-targets-that-were-left). Its commands run one at a time, so we guessed that a lone write had gained a wait
of about 1 ms. We also guessed that the same wait had raised a write's median in `thin` from 6.8 ms to 9.

**Both guesses were wrong, and no code changed.** A lone write has no new wait. The pipeline is 5 to 9% slower here, and the collector is more than half of that. `thin` pays for syncing before sending, which a lone write never does.

## The floor

A write within one ground range needs two syncs and eight hops in series. Two hops are the client's, two the step's, and two each commit's. A get needs six hops: two to the home, two by which the home confirms its lead, and two to the ground.

The simulator charges no time for a message's work, so it shows waits alone. One client alternated 500 puts and gets, over 2,500 items in ranges of at most 100. These are medians in ms, for seeds 1 to 3, of 028eaccd and 9f5f40d0.

| Servers | Hop; sync, ms | Call | Floor | 0.4.0 | Now |
|---|---|---|---|---|---|
| 3 | 0.2; 0.5 | Write | 2.6 | 2.70, 2.70, 2.97 | 2.78, 2.85, 2.91 |
| 3 | 0.2; 2 | Write | 5.6 | 5.78, 5.81, 6.15 | 5.91, 5.92, 6.09 |
| 9 | 0.2; 0.5 | Write | 2.6 | 3.01, 3.09, 2.84 | 3.09, 3.00, 2.83 |
| 9 | 0.2; 0.001 | Write | 1.6 | 1.97, 2.12, 1.81 | 2.23, 2.11, 1.97 |
| 3 | 0.2; 0.5 | Get | 1.2 | 1.31, 1.31, 1.43 | 1.36, 1.35, 1.39 |

In the fourth row a sync is quicker than a hop, so it cannot hide the hop of [the pair gate](bugs/a-seen-write-vanishes.md).

## Real servers

All of this ran on four cores of a 32-core virtual machine whose other cores and disk were overloaded. Whole tries in turns told nothing: one warm cluster took from 1.3 to 2.7 s. So three clusters ran side by side, and took turns of ten pairs
in random order. Each had three servers and a gateway, with heaps of 1,150 MB and threads as for 32 cores, and had imported a million items twice. A try is 500 pairs. A ratio is the median of each turn's time over 0.4.0's, averaged over the windows of a row. Each cell has three fresh starts.

| | 0.4.0, on G1 | Now, on ZGC | Now, on G1 |
|---|---|---|---|
| Time, in tries 1 to 4 | 1 | 1.08, 1.09, 1.07 | 1.01, 1.05, 1.05 |
| In tries 5 to 12 | 1 | 1.08, 1.08, 1.05 | 1.03, 1.02, 1.01 |
| In the worst of the first four | 1 | 1.16, 1.13, 1.08 | 1.09, 1.10, 1.08 |
| For a pair in tries 5 to 8: the loops' CPU, ms | 2.30, 2.73, 2.85 | 2.54, 3.12, 3.14 | 2.34, 2.73, 2.83 |
| Batches between servers | 15.4, 15.8, 15.5 | 15.4, 15.7, 15.5 | 15.3, 15.8, 15.4 |
| Syncs | 6.1 | 6.1 | 6.1 |
| Times that a loop gets a core | 22, 26, 23 | 22, 26, 23 | 22, 26, 23 |

So both releases send, sync and wake alike, and **ZGC makes the loops' work about a tenth dearer**. Our earlier trial of whole tries had cleared the collector, but was too coarse for that. We did not separate its barriers from its lack of huge pages.

The stages in the quietest window, as means in µs. 0.4.0 has no histograms of stages.

| | 0.4.0 | Now, on ZGC | Now, on G1 | It must contain |
|---|---|---|---|---|
| One sync | 296 | 300 | 302 | |
| `home_queue` | | 48 | 43 | |
| `home_commit` | | 715 | 686 | A sync and two hops |
| `ground_queue` | | 10 | 10 | |
| `ground_commit` | | 798 | 766 | A sync and two hops, for the slower follower |
| The rest of `home_steps` | | 221 | 205 | Two hops, unless one server leads both |
| The rest of the pair | | 1,480 | 1,430 | The client's two hops, and the get's six |
| The pair | 3,020 | 3,270 | 3,140 | Two syncs and fourteen hops |

Queues are 2% of the pair and syncs 18%. The rest is 190 µs a hop, with its wake-up and the work that follows. In a profile, two fifths of the loops' time was in the kernel. That is [work after a sleep](thin-load.md#where-the-time-goes) again.

**The gap of a quarter or more on 32 idle cores was not reproduced.** That run had 4 million items and heaps of 8 GB, where small pages may cost more. It also timed the fourth try, in which the servers' optimizing compilers here still took 0.8 to 2.4 ms for each pair.
Neither explanation was tested there.

## Thin load

The same nine simulated servers, with hops of 0.2 ms and 200 writes a second each, at random moments. Batches are those between servers, for each write, with the quicker disk.

| | Median with syncs of 0.5 ms | With syncs of 2 ms | Batches | Log batches |
|---|---|---|---|---|
| 0.4.0 | 3.3, 3.4, 3.2 | 9.4, 9.4, 9.3 | 11.6 | 5.5 |
| **Now** | 5.0, 4.9, 4.9 | 16.0, 15.8, 15.9 | 7.5 | 4.8 |
| Now, but load makes no leader sync first | 3.4, 3.3, 3.2 | 9.5, 9.4, 9.2 | 13.2 | 5.5 |
| Only homes sync first | 4.3, 4.4, 4.0 | 12.7, 12.7, 12.6 | 11.4 | 4.9 |
| Only the ground does | 4.2, 4.1, 4.0 | 12.8, 12.7, 12.6 | 9.6 | 5.4 |
| Both do, with no pulse | 4.6, 4.5, 4.3 | 14.3, 14.1, 14.0 | 7.9 | 5.2 |

So in the simulator [syncing first](thin-load.md#what-was-kept) is the whole difference from 0.4.0. **It lengthens a write by half there, and by 70% on the slower disk**, where real servers had shown a fifth. Each row that shortens the wait sends more batches and syncs more often.
The best of them is to let only the ground sync first, which gives back half of the wait and still sends a sixth fewer batches than 0.4.0. It is one more condition in `RaftOutput.affordableSyncNanos`. It was not kept, since it adds packets that queries queue behind on real machines, and we did not measure that.

## What else was tried

The first two are ratios to the unchanged build, in turns as above but on empty clusters, for tries 5 to 10.

| Change | Time | Verdict |
|---|---|---|
| A round writes to its sockets before it wakes the log's thread: `flushLog` goes through `executeLast` | 1.03, 0.98, 0.99 | Nothing, and 2% more batches |
| No young collection every 5 s | 1.01, 0.97, 0.98 | At most 3%, and garbage would take the page cache's memory. We tried it since the collector's barriers at the entries of compiled methods were 2% of a profile. |
| G1 | 2 to 6% less, from the table above | Its [pauses](collector.md#zgc-for-all-but-small-servers) are a write's tail |
| A read runs beside the connection's earlier write of another member | Not built | Two connections that each write one member and then read the other's could both see the old place |
