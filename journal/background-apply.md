# Applying beside the loop

Three servers of six cores with 6 million items, at 108,000 operations a second of the peak mix, took 52 / 118 ms for a write (p50 / p99). 0.4.0 took 30 / 93, and the aim was 5 / 15.
Server CPU had risen from 75 to 115 µs an operation. **The changes here more than halve a write's time, cost 12% more CPU, and miss the aim.**

Unless stated, figures are of that load on 32 idle cores of a virtual machine (AMD EPYC), with seed 5. CPU is in µs an operation, for all three servers; three full loops are 27.8.

## Where the regression came from

One run each, of 8 s after 15.

| Build | Collector | Write p50 / p99, ms | Query threads | Loops | Merges | Servers in all | Client |
|---|---|---|---|---|---|---|---|
| 0.4.0 | G1, its default | 23 / 76 | 39 | 23.0 | 1.4 | 73 | 33 |
| | ZGC | 35 / 81 | 46 | 25.3 | 8.4 | 89 | 36 |
| | Shenandoah | 31 / 73 | 47 | 25.7 | 1.6 | 84 | 36 |
| 4540dac8 | G1 | 22 / 63 | 69 | 24.7 | 10.8 | 115 | 66 |
| | ZGC, its default | 41 / 96 | 76 | 25.2 | 10.9 | 124 | 65 |
| | Shenandoah | 34 / 100 | 77 | 24.6 | 12.3 | 126 | 64 |

- **The slower writes are the collector's.** On G1 the two builds are alike. Shenandoah has huge pages and is nearly as slow as ZGC, so we blame the barriers more than the small pages. On a loop that is nine tenths busy, a little more work is a much longer queue.
- **The CPU is the queries'.** 30 µs are in the query threads on any collector. With the load on six cores and the servers on twelve, those took 46 and the client 32, so it is the [spreading of reads](read-latency.md). ZGC adds 7.
- Merges took 8 to 12 µs in four of these short runs, which closely follow the import, and 2 to 6 in the longer runs below.
- We had suspected the compact index. In profiles, applying to the ground was 26% of the loop in both builds.

G1 is no way back: its pauses alone are longer than the aim.

## The roofline of a move

| For one server | Bound, by estimate | Measured |
|---|---|---|
| Applying to the ground | About 12 dependent cache misses: 1.7 µs at 140 ns | 5 µs in the index alone, 9 in a server |
| Applying to the home | 5 misses: 0.7 µs | 3.5 |
| One entry: a dozen messages among three replicas, and four turns of each | 3 µs, if all were in the cache | About 25 |

The ground's entries hold 1.5 writes each, since 24,000 writes a second spread over some 90 ranges. A loop with time to spare makes more and smaller entries until it has none. So its rounds stay long, and a write
waits for a round at each of a dozen hops. Applying was a third of the loop, and [helpers](write-cost.md) began only at 48 KB a round, which these rounds seldom reached.

## Options

Throw-away switches took turns of 1 s within one run. Each cell is the median of four seconds. "Write" is the mean time from a write's turn at its home to its answer. The host withheld 50 s of CPU in all.

| | Write, ms | Ground entries a second | Loops | Helpers |
|---|---|---|---|---|
| As it was | 26.6 | 13,500 | 25.4 | 1.1 |
| The ground always waits for its pulse, as in the rest but the last | 25.0 | 12,800 | 23.5 | 0.9 |
| A pulse of 4 ms | 22.4 | 12,900 | 24.7 | 0.6 |
| Helpers from 1 KB, and the loop waits for them | 20.8 | 14,300 | 23.6 | 7.9 |
| It waits only at the end of the round | 19.5 | 16,100 | 24.5 | 9.8 |
| It does not wait for the ground's | 16.2 | 15,500 | 23.0 | 10.6 |
| **Nor for the homes that it follows** | **13.6** | 16,200 | 23.0 | 12.6 |
| That, with a pulse of 4 ms | 15.2 | 13,200 | 20.9 | 12.0 |
| With one of 8 ms | 18.7 | 9,600 | 17.0 | 10.9 |
| With the ground skipping its pulse | 13.6 | 19,000 | 23.7 | 13.3 |

Two more runs gave 21.3 and 19.4 ms for the second row, and 13.0 and 11.4 for the chosen one. On G1 they were 19.8 and 10.1. Skipping the pulse gained nothing again, and is gone.

Waiting at the end of the round would have been far simpler, as no job would outlive a task. It gave half the gain. `range.schedule` has the four rules that the chosen design needs.

**The price is 12 µs, a tenth of the servers' CPU.** The helpers take the applying, and the loop spends what it is spared on smaller entries. At 180,000 a second the price was 2 µs, for 34 ms in place of 57.
Servers with a share of under four cores keep the old threshold, and those of two have no helpers. `apply.share-bytes` overrides that.

### Tried on top of it

| | Write, ms | Verdict |
|---|---|---|
| As chosen, in this run | 10.8 | |
| Leaders always sync before they send; never | 14.6; 10.5 | The rule stays. |
| Helpers from 4 KB | 12.1 | No |
| Each loop pinned to a core of its own; that with a pulse of 4 ms | 12.2; 10.5 | We had blamed the cold caches on loops that change cores. They are not the cause. |
| Without the rotation of short moves, which this run had | 13.4 | Helpers took 13.2 µs without and 13.5 with, so we take the difference for noise. |
| The JVM's usual inlining (two runs) | 11.4 against 13.0 | Within the spread of runs |
| Ranges of 500,000 items (another run) | 7.0; 10.0 without helpers | See below. |

Differences under 3 ms mean little in this table. The rotation is c0380b10: two thirds of moves stay in their block, and then need one descent in place of three. In `IndexBenchmark` it saved 7 to 12% of 5 µs. The first descent's misses are the cost, so it was taken out.

## The tick

In a profile, the tick was 7% of the loop, all in one piece. Every write needs three servers, so it often meets one. 0b927bcc sweeps receipts in slices of 0.2 ms, not 3, and makes several small things cheaper.

## Whole builds, in turns

By now the query threads were fewer. 10 s after 22 of warm-up, then 10 s at the higher rate. Times are p50 / p99 in ms, as the client sees them. No answer was wrong.

| | 77de1505, before | 0b927bcc with the old threshold | 0b927bcc |
|---|---|---|---|
| Writes at 108,000 | 34 / 118; 31 / 65; 34 / 76 | 21 / 45; 22 / 47 | **15 / 38; 15 / 49; 14 / 38** |
| Queries | 0.61 / 3.2; 0.55 / 3.6; 0.56 / 3.0 | 0.47 / 2.1; 0.48 / 2.1 | 0.62 / 2.9; 0.57 / 2.8; 0.54 / 2.5 |
| Server CPU | 114; 103; 104 | 101; 100 | 116; 116; 116 |
| Writes at 180,000 | 410 / timed out; 87 / 206; 91 / 189 | | 55 / 602; 37 / 91; 34 / 90 |
| Queries | 3.5 / 127; 1.4 / 9.8; 1.3 / 8.1 | | 1.5 / 19; 1.1 / 6.1; 1.1 / 7.1 |
| Server CPU | 81; 80; 81 | | 83; 83; 84 |
| The import, s | 43; 21; 22 | 22; 20 | 26; 22; 21 |

The host withheld 85 s in the old build's first run, where 6,293 calls failed at 180,000, and 13 to 35 s in the others.

The middle column is the shorter tick, the cheaper turns and the ground's pulse together; they were not separated. We had expected a few percent of those, and they gave a third. Against that column **the helpers cost
15% more CPU and 0.6 ms of the queries' p99, for a third off a write**. They are on by default because queries are no slower than before, and the cost shrinks where CPU runs short. `apply.share-bytes=49152` chooses the other side.

The last cluster then went back to 108,000, three times for 10 s. Writes took 9.9 / 21, 8.6 / 19 and 9.5 / 25 ms, at 107 to 110 µs. So the first half minute after an import is slower than the rest; we did not find out why.
In those runs, short time slices for the log thread, the helpers and the loop took turns with the usual ones. They halved the log thread's wait for a core, and took at most 0.6 ms off a write.

## What is left

The loop with the helpers, in a profile on 12 cores of a busy machine, before the tick was shortened:

| Part | Share, % |
|---|---|
| Raft and leases: receiving, turns and proposals | about 35 |
| Steps: sending, answering and taking the answers | 14 |
| Parsing and encoding frames and the log | 10 |
| Homes that it leads: looking up and applying | 10 |
| Handing jobs over and back | 8 |
| The tick | 7 |
| Sockets | 6 |

Flat batches, or sockets and encoding on another thread, could save a part of 16%. Neither was built. Half of the loop is paid for each entry, so **the lever that remains is fewer entries**. Ranges five times as large halved them, and the write's time. That default was not changed:
it also sets how long a split, a move and a cold range take, and none of those was measured. The other ways are [one entry for a move](anchors.md), and several loops in a server.
