# A write's timeline

## The problem

With [streams](streams.md) a write still took 7 to 8 ms, both at thin load and on busy servers. A stand-alone model with the same two commits takes 1.6 on a quick disk, and 3.8 beside queries with syncs of 0.53 ms. Profiles showed nothing
over a few percent. So we timed the waits instead.

## Where a write waits

One idle machine of 32 cores and one disk. The figures are means in ms, from counters in a scratch build of 26fb4d36. A *hop* is half of a round trip between two loops, with the wait for the end of a pass.

| | Thin: 24 servers, 200 writes a second each | Busy: 3 servers, 23,000 a second | Busy: 55,000 | Stadium: 24 servers, 37,000 |
|---|---|---|---|---|
| A hop | 0.15 | 0.26 | 0.8 | 0.4 |
| A write waits for the sync before it | 0.39 | 0.33 | 0.5 | 0.7 |
| Its own sync | 0.83 | 0.47 | 0.9 | 1.3 |
| From there until the loop has heard | 0.10 | 0.31 | 1.2 | 0.35 |
| A round's applying, on a helper | | 0.65 | 2.7 | |
| Hops; syncs in a row | 9; 4 | 7; 2 | 7; 2 to 4 | 14; 6 |
| **Their sum**, with the applying | **6.6** | **5.3** | | **20** |
| The home's commit; one on the ground | 3.0; 3.5 | 2.0; 3.7 | 7.4; 13.6 | 5.6; 7.0 |
| A write's median | 7.5 | 6.7 | 37 | 44 |

The model has the busy column's hops and syncs. It hears of a sync at once, applies in its own pass, and its passes are a fraction as long.

**At thin load a write waits for the disk,** which 24 servers share here. **On busy servers it waits for passes.** The loops run for 92% of the time and wait for a core for 1%, so it is not the scheduler, as we had thought. That holds
only at saturation, where they wait for 23%. At the stadium most moves cross from one piece of the crowd to another, and so take two commits on the ground, each behind a rest.

## Each change by itself

Switches changed within one cluster every 4 or 5 s, through the rows and back. Each cell has both turns. The host withheld under 31 s from either run. No call failed, and no checked answer was wrong.

| Thin | Write p50, ms | Server µs an operation | Batches between servers, an operation | Query p99, ms |
|---|---|---|---|---|
| As it was | 7.6, 7.3 | 476, 521 | 1.6 | 3.1, 3.6 |
| **No pulse, and syncs are heard of ahead of the round** | 7.2, 6.8 | 510, 536 | 1.7 | 1.9, 1.8 |
| **That, and leaders send before they sync** | 5.0, 5.1 | 548, 571 | 2.7 | 2.1, 2.0 |
| The second row, and short time slices for the loop and the log | 7.6, 6.9 | 517, 531 | 1.6 | 1.9, 2.0 |
| The second row, and a log with `O_DIRECT` and `O_DSYNC` | 7.5, 6.1 | 527, 512 | 1.6 | 2.0, 2.1 |
| The second row, and the loop syncs by itself | 35, 12 | 393, 412 | 1.1, 1.5 | 2.9, 4.6 |

The CPU leaves out the compiler and merges, and rose through the run. The disk slowed to 2 ms a sync for some seconds, which took in the first turn of the last row.

| Busy | Write p50 at 108,000 operations a second | At 260,000 | Query p99 there |
|---|---|---|---|
| As it was | 6.8, 6.6 | 34, 39 | 7.6, 8.2 |
| **No pulse, and syncs are heard of ahead of the round** | 5.7, 5.9 | 32, 30 | 8.3, 6.0 |
| That, and short slices for the loop, the log and the helpers | 6.5, 5.6 | 38, 42 | 11.1, 8.6 |
| The same with the pulse | | 33, 29 | 8.6, 6.5 |
| The third row, and query threads at nice 5 | 6.0, 6.3 | 28, 24 | 9.6, 7.0 |
| The second row, and query threads kept off three cores | 6.4, 8.4 | 26, 28 | 12.8, 11.1 |
| The second row, a core for each loop, and polling for 0.1 ms | 13.2, 9.8 | | |
| The third row, and no helper for under 8 KB | 7.1, 7.1 | | |
| The third row, and a log with `O_DIRECT` and `O_DSYNC` | 5.9, 5.8 | | |

The pulse and the order of a pass changed together. At 108,000 entries were too quick for the pulse, so that gain is the order's: the wait after a sync halved.

## What was kept

- **A task from another thread runs ahead of the pass's round.** A sync's callbacks used to queue behind the round, and so needed another.
- **No pulse.** It was kept for saturated servers, where it is now level. On separate machines it was always on, and took 3 ms of a write's 31 to gather next to nothing. An operator can still set one.
- **A leader syncs first only while a sync takes under three round trips.** The limit was 5 ms. Syncing first saves a third of the messages and 7% of the CPU, but on a slow disk it doubled most of a write's time.
  On a slow network, or with a disk of a server's own, it stays on.
- **A follower behind the gate acknowledges with its report,** also when the offer comes after the entry. That takes back two of the five messages that sending first adds. It was not timed by itself.

Together, in one run of the thin scene at c0a7dd29, a write took 5.6 ms and 17 at p99, where an earlier run had 8.4 and 22. **The servers took 682 µs an operation, where that one had 658.**

### A straggler needs the pulse

Without the pulse, a simulated server that had been slowed for 11 s took up to 17 s to catch up. A leader's rounds just get more frequent when it has time, but a follower that is behind must log and apply each entry as it was made. With a period of 8 ms the
range made a seventh of the entries, and the other two servers were 52% busy and not 74%. So leaders keep that period while a peer straggles. Over four seeds the catching up took 9 to 15 s with it, and 11 to 17 without.

Our first form ended the period when the straggler fell silent, which it does for seconds at a time. The second also paced thin load, where each write is another range's. It now holds only while most entries closely follow another of their range.

Much of the spread between seeds is the simulator's. It prices work as it is begun, so a large batch that a server takes just before its starvation ends stays four times as dear.

## What was not

- **A core for each loop** had been the best row of [six earlier turns](streams.md#each-change-by-itself). Here it was the worst, twice, with passes half as long again. We do not know why. Two virtual cores may be one real one, and a program cannot see that.
- **Making the queries give way** takes a fifth off a write at saturation, and nothing below. Searches are the main job, and at nice 5 they also give way to the compiler, merges and other programs.
- **The loop syncing by itself** saves a quarter of the CPU at thin load, as it did in the model. But every hop then waits for somebody's sync.
- **Ticks in slices.** With 280 replicas a tick takes 3 ms, and a write visits some loop a dozen times. We guessed that slices of 0.2 ms would take 0.5 ms off its mean. In six turns each on six idle servers, the medians were 4.07 ms with them and 4.17 without,
  and the p99s 10 to 14 against 12 to 37. They cost 2% more CPU and 4% more batches, and searches gained nothing. The code is in the commit "Do a tick's work in slices".
- **Fewer hops.** Between separate machines a write is nine hops of about 3 ms, and each of these would save one. They were counted, and not built.

| Change | Why not |
|---|---|
| A reader stops answering as soon as it has an entry, so its report need not wait for the third's word | Searches would wait for writes, and for the gate when a server dies |
| The ground's replicas each report to the home | Two more messages, on links so sparse that each needs an acknowledgement of its own |
| The home's follower sends the step, since it knows of the commit first | All of a home's dealings with the ground would move to a replica that does not hold its writes' state |

The ground's commit is not two round trips, as we had written. It is three hops: to the followers, between them, and back. The middle one is the pair gate's, and is there so that no search shows a write that only two disks know of.

## What stands between this and the targets

**3 ms at thin load** needs syncs of 0.5 ms, waiting included. Here two of them are 2.6 ms, and nine hops 1.4. **3 ms on a busy server** needs passes of under 0.1 ms, where they take 0.2, with no part over a few percent.

**350 µs an operation** is out of this protocol's reach. A thin write wakes some loop twelve times and a log's thread as often, and all that runs after a sleep runs on cold caches. Of a loop's 337 µs an operation on six servers, the kernel had 80,
applying 34, ticks 32 and Protocol Buffers 25. No other part had 15.

## The last profile of 0.7.0

Three servers on twelve cores, with 6 million items in 115 ranges, took 22,600 writes and 37,000 searches a second. That is the busy scene's rate of writes, with under half of its searches. A write took 2.6 ms, and 14 at p99, in one run of 30bf7da5.
One server's loop, from 2,000 samples:

| Part | Share, % |
|---|---|
| Raft, streams, leases, batches between servers, and handing over to the log and helpers | 32 |
| Homes and steps | 23 |
| The kernel: sending; receiving; polling; waking other threads | 15; 5; 3; 2 |
| Protocol Buffers | 7 |
| Applying, where no helper does it | 6 |
| Netty and the links | 5 |
| Ticks | 2 |

No Java method has over 1.2% by itself. Reading the clock has 4%, from over a dozen places. So nothing was built from this profile.

| Target | What stands between |
|---|---|
| 3 ms on a busy server | The disk. At 7,800 writes a second and syncs of 0.17 ms, the home's commit took 0.55 ms, the ground's 0.9, and the write 1.6. At 14,400 and 0.42 ms they took 1.9, 2.9 and 5.4. A commit is three to seven mean syncs, and in the busy scene a sync takes 0.45 ms or more. |
| 10 ms at p99 | It was 9.4 to 14 ms in the runs on twelve cores. G1 stops each of three servers for 13 to 17 ms every 2 s, and a write needs all three, so about 2% of writes meet a pause. ZGC has none, but [restarts worse](cold-code.md). |
| 40 µs a write near saturation | Work for each range and each message, on cold objects. Here an entry on the ground has little over one write, so there is nothing to share it with. It was not measured again near saturation. |
| 3 ms and 350 µs at thin load | As above: syncs on a shared disk, and a dozen wakings. Perhaps also [code that is still cold](what-the-cache-cost.md). |
| 8 and 30 ms at the stadium | Two commits on the ground for most moves, on loops that wait for a core. [Larger pieces](crowds-that-stay.md) harmed the tail. It was not profiled again. |

**All of these targets are missed in their own scenes.**
