# The tail of queries through a failure

## The problem

With one of three servers frozen, query p99 was 4.5 to 8.4 times its calm value. We had put that down to two servers carrying the load of three.
A temporary trace of `bench/measure faults` showed otherwise. It logged every request of each slow query, each long task and pass of every loop with
its CPU time and its wait for a core, and the collector's pauses. Servers had 3 or 4 cores and the load 2 or 3, at 14,000 to 20,000 operations a second,
on a busy machine.

| Suspect | What the trace showed |
|---|---|
| The hedge delay | **The main cause.** It stood at its cap of 250 ms in 7 of the 8 frozen seconds, against 1 ms at rest. |
| Held writes | **The second.** When the leases run out, 2.2 s of writes finish at once: about 100 ms of work on both survivors, in passes of up to 16 ms. No hedge helps, as both are busy. |
| Catching up after the thaw | Single tasks of up to 42 ms on the thawed server. |
| The hedges' budget | Spent within a few milliseconds of a pause of the client, on reads that were only queued. |
| Reads sent to the silent server; leases lost on survivors | No cause. Steering works within milliseconds, and no slow query had been refused before the thaw. |
| Two servers for three | No cause at this load: between the bursts, frozen seconds were like calm ones. |

## What changed

- **A stall is one event.** Each late read raised the hedge delay by 3%, so 200 late together raised it 370-fold, and some 9,000 prompt reads were needed
  to bring it back. Meanwhile nothing was hedged, and no server counted as slow, since that limit is twice the delay. It may now rise by a fifth in
  20 ms, or in one delay if that is longer. In the next trace it stayed under 4 ms in the frozen seconds.
- **Rounds in slices** (`Rounds`). The survivors' time in passes of over 3 ms, in the worst second, fell from 114 and 90 ms to 37 and 50, and the thawed server's from
  319 to 56. A round's results still leave together, since on a large cluster its packets are the dear part.
- **A queue is no stall.** While its server is answering others, a read waits up to four delays before it is hedged.

Slicing broke two things. A fixed 0.3 ms starved the ranges of a saturated server, so that in the stadium's model no piece moved; a slice then lasted as long as
it had to wait, which was a mistake (below). And a longer catch-up more often filled a tick with slow writes alone, which `WriteLimit` took for a standing queue: up to 2,933 writes
of a run were refused. The second after a stall is now excused.

## Slices that echoed each other

At f133400 a frozen server still gave 3.6 to 5.2 times the calm p99 at 28,000 operations a second. On a slower machine at 36,000 it gave 48 and 113 ms, and queries
failed. A second trace counted the queries over 3 ms by the moment at which they were due. They came in four groups:

| When, after the freeze | Slow queries in two runs | Why |
|---|---|---|
| 0.5 s: the client takes its writes back | 900, 890 | It sent them all to the followers, and each first use of a path links lambdas and deoptimises the message codec. |
| While writes are held | 680, 750 | The client's young collections take 6 to 14 ms in place of 2, since the held writes survive them. |
| 2.2 s: the leases run out | 1,200, 1,600 | Each survivor was busy for 140 to 160 ms of 180, in slices of 2 to 5 ms. The client's completing of those writes, which we had suspected, was a small part. |
| Throughout | Tens at a time | Late in the load's own process, probably behind its compiler. |

The third was a fault of design. The slices of reads and of rounds each lasted as long as they had waited, so each got half of the loop. Once reads and input
needed more than that, both slices grew and the reads queued up until they were shed. Two survivors at peak need more than half. d6e4cf0 changed these together:

- **Three quarters for reads.** A round's slice is a third of its wait, and a slice of reads three times its own.
- **Replies first** (`Loop.executeLast`). A query used to wait for two slices of a round: the one that it arrived in, and the next, which was queued before it.
  Replies also leave each millisecond within a long slice, so that a busy server does not look silent.
- **A young backlog may be four times as long,** for its first half second. Sustained overload is refused as before, that much later.
- **No hedge to a replica that is just as silent.** In one burst 200 of 460 slow queries had been hedged from one busy survivor to the other. A first version also
  required the other's recent delay to be short, and `RoutingTest` showed that this puts off hedges after any stall.
- **One write asks a silent leader's followers,** and the client's timers no longer walk all the held calls.

The price is that a loop saturated by reads gives its ranges a quarter of the time, not half. We feared that this would starve a surge's moves again. In six pairs of
`sim/simulate surge` (24 and 36 servers, 4,000 to 7,000 writes a second), b6d5dde failed 11 calls in one run and 345f5e6 none. In the heaviest runs, writes took about a second longer to recover from the zone's cut.
Other changes lie between those commits too.

`RATES=36000 bench/measure faults`, with four cores for the servers and four for the load, in turn, on a machine at a load of 35 to 40. Nothing failed. Query p99 in ms:

| | Calm | Slowed | Frozen | Thawed | Killed |
|---|---|---|---|---|---|
| cd329fa | 3.7, 5.5 | 5.7, 7.6 | 15.7, 26.9 | 44.8, 24.2 | 6.8, 27.3 |
| d6e4cf0 | 6.7, 5.3 | 3.3, 6.3 | 10.9, **18.3** | 6.1, 11.6 | 11.0, 8.8 |

One shorter pair at 54,000 a second gave 4.4 against 2.0 when calm, and 28.8 against 9.5 when frozen. That machine's noise lifts the calm figure and so flatters the ratio.
In quieter minutes, short runs of the new code at 40,000 gave 1.4 and 2.1 calm, and 5.3 and 5.6 frozen; the worst on the busy machine was 3.5 and 21.1. So **a frozen server
still often misses the target of 3x**. [Performance](earlier-figures.md#queries-when-a-server-fails) has the current runs. The traces were not kept.

## Without spare processor time

`bench/measure faults` also ran on a slow machine beside two other experiments. Calm p99 was 5 to 11 ms there.

| Commit | Operations that failed, by run | Queries among them | Frozen p99, ms |
|---|---|---|---|
| 2ea3eeb | 8, 2,666, 266 | 8, 30, 84 | 91, 88, 70 |
| f133400 | 165, 19, 281, 1,358, 1,615 | 0, 19, 0, 180, 262 | 48, 113, 72, 116, 126 |
| 83cb91d | 0, **10,224**, 0 | 0, 1,240, 0 | 44, 142, 23 |

In that second run the host kept the processors waiting for 673 s in all, against 4 to 31 s in the runs around it, and the calm p99 was 38 ms. We did not find out what refused the writes; twelve
tries elsewhere did not reproduce it. The suspect is the rule that refuses writes while queries are crowded out.

## What is left

The first failure takes paths that the optimizing compiler had left out, so the servers and the client fall back to the interpreter and compile again
just as the held writes arrive. In the last trace, the servers' loops waited for a core two to five times as long as they ran in long passes. With the slices mended, the
servers' single tasks set the pace of the burst: a request of a thousand writes takes up to 9 ms, and the tick's walk over the held writes 2 to 10. The client's longer
collections remain too. All of these grow with the 2.2 s for which writes are held.

| Tried | Result |
|---|---|
| Compiling every path from the start (`-XX:PerMethodTrapLimit=0`) | In four pairs of runs the thaw was better in all, the frozen seconds worse in three and level in one. Not kept. |
| The same again, with `-XX:PerBytecodeTrapLimit=0`, after the slices were mended | The burst had fewer slow queries in four of five traced pairs, but p99 was lower in only four of seven pairs, and 33 ms against 8.4 in one. Not kept. |
| Spreading a lane's held writes over 0.3 s once its leader is found | p99 of 12.5 and 20.9 ms against 9.3 and 21.1, and the longest write rose to 2.8 s. Not kept. |
| Unlinked maps for calls in flight, so that the collector could copy them in parallel | Its longest pause was 19 ms against 12 and 16. Not kept. |
| Generational Shenandoah in the load | A frozen p99 of 37 and 26 ms, just after the two runs above. Not kept. |
| Forgiving a server's single stall at its first prompt reply | We guessed that one pause sent all reads to the other survivor. Only 1 of 158 windows of 50 ms was that one-sided, and p99 was 14.3 against 10.4. Not kept. |
| A short scheduler slice for the loop's thread, with or without nice 10 for the compilers and collectors | Switched every 3 s in one calm run, the loops waited 5.28, 5.30 and 5.33 s for a core. One run with faults gave a frozen p99 of 7.7 ms against 9.2, which is within the noise. Not kept. |

The bench cannot single out the queries that would have used the failed server: once the client steers round it, no query is any more its own than another.

## The figures of 0.2.0

Commit 717c03f, against 2ea3eeb ("the release") and b19fde8 ("the baseline"), with three servers on 6 cores and the load on 4.

### The peak mix

`RATES="24000 44000" bench/measure mix`, and `RATES=36000` beside the baseline: 2 million items and the [peak mix](../docs/bench.md#the-traffic). No operation failed.
The target is 12,000 operations a second for each core used, at a query p99 within 10 ms.

| Operations a second | Version | Server µs | Operations a core | Client µs | Query p99, ms | Write p50, ms | Write p99, ms |
|---|---|---|---|---|---|---|---|
| 24,000 | release | 108, 107, 103 | 9,300-9,700 | 68-71 | 3.7, 2.8, 2.8 | 6.6, 6.6, 6.4 | 17, 13, 13 |
| | now | 109, 103, 105 | **9,200-9,700** | 68-71 | 2.7, 2.5, 2.8 | 5.4, 5.2, 5.2 | 13, 12, 13 |
| 36,000 | baseline | 102, 101, 99 | 9,800-10,100 | 57-58 | 4.5, 6.1, 4.4 | 5.5, 6.2, 4.7 | 31, 32, 27 |
| | now | 82, **87**, 79 | 11,600-12,600 | 52-55 | 3.5, 4.3, 3.3 | 6.2, 7.6, 5.8 | 22, 24, 16 |
| 44,000 | release | 70, 68, 66 | 14,400-15,200 | 45-49 | 7.0, 4.1, 4.2 | 10.6, 9.5, 8.0 | 52, 22, 20 |
| | now | 72, 71, 71 | 13,900-14,200 | 47-49 | 5.0, 5.9, 4.5 | 9.9, 8.4, 8.4 | 36, 36, 28 |

The target is met at 44,000, in two runs of three at 36,000, and **missed** at 24,000, which batches less. At 44,000 the servers use about 5% more CPU than the release's.
The median write is slower than the baseline's. The client's figure includes generating and sampling the load.

### When a server fails

`bench/measure faults`: the peak mix from two clients, at 36,000 a second. Each fault hits one of the three servers for 8 s. No operation failed.

| | Query p99, ms | The release's | Query p99.9, ms | Longest query, ms | Longest write, s |
|---|---|---|---|---|---|
| Calm | 3.8, 4.2, 3.8 | 3.8, 3.6, 3.4 | 8, 9, 10 | 107 | 0.06 |
| Slowed: stopped for 30 ms of every 40 | 5.4, 6.3, 6.0 | 4.7, 5.0, 4.5 | 10, 13, 11 | 140 | 0.43 |
| Frozen | **22, 22, 19** | 30, 62, 36 | 41, 39, 29 | 326 | 2.8 |
| The 6 s after the thaw | 9.7, 7.9, 10.9 | 26, 44, 15 | 26, 17, 18 | 118 | 0.19 |
| Killed | 9.7, **14.3**, 9.0 | 19, 15, 20 | 15, 22, 19 | 198 | 2.5 |

No query fails and writes go on within 3 s, as the targets ask. A p99 within 3x of calm is **missed** by a frozen server (5x to 5.7x), and once by a killed one (3.4x): the writes that it held up
all finish at once. Every query could have used the failed server. About a third would have, so their own p99 lies between the two percentiles shown.
Without spare processor time, calls do fail: [1,240 queries did](#without-spare-processor-time) in a run whose calm p99 was already 38 ms.
