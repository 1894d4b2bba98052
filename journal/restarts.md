# Queries through restarts

## The problem

Two targets: calls fail for at most 10 s after all servers start, and the restart of one keeps query p99 within twice calm. [One server alone](cold-start.md) had met the first.
Three did not: calls failed for 25 s.

Unless it says otherwise, a figure is of three servers with 10 million copies, `-Xmx4200m` and two cores each, at 2,850 operations a second from one client on two more.
**The machine was shared and busy.** The same build differed by half from one run to the next, and one series, in which the cores ran at half speed, showed nothing but that calls then fail for over 23 s.
A failure is counted in the second in which its call began. No checked answer was wrong. `bench/measure restarts` is the same scene with 15 million copies.

## Loading

One server on two cores with no calls, from its start until its last range is in. One run each, in turns.

| Change | Copies | Seconds before, after | Processor seconds |
|---|---|---|---|
| Each block is packed once (`BulkLoader`), not put together row by row | 10 million | 17.7, 14.7 | 34.3, 27.0 |
| Ground rows are read in place, few hashes are sorted, and only one command is described | 15 million | 19.9, 17.7 | 37.7, 32.9 |
| Homes are not swept for tombstones meanwhile; two loaders in this run, which came minutes later | 15 million | 17.7, 15.7 | 32.9, 28.4 |

Of 35.6 s before the last row, the collector took 7.8, the compilers 5.6, merging runs 5.6, the ground's blocks 4.4 and the homes' tables 2.6. Page faults, across all of these, took 4.6.
Reading and copying 5.5 GB once would take about 2. So loading is still ten times its roofline. The next step is to store blocks as memory has them.

| Tried, at 15 million | Seconds, against 17.7 | |
|---|---|---|
| Tenuring at once | 20.3 | |
| The whole heap from the start | 17.1 | Within the noise |
| ZGC; G1 | 16.9; 20.3 | |
| The JDK's ahead-of-time cache, trained on this very start | 16.1 and 15.7, against 15.7 and 16.2 | It listens 0.2 to 1 s sooner. The cache holds no compiled code, so the compilers' work remains. Servers do without. |

## All servers restart

| | Restarts | Failed calls in each | Last second with over 100 | With any |
|---|---|---|---|---|
| Before | 1 | 47,000 | 24 | 25, the run's last |
| Blocks packed once, and clients that avoid cold servers | 1 | 43,000 | 19 | 21 |
| And calls wait in the client, and rows are read in place | 1 | 27,000 | 17 | 18 |
| And each server begins with another third of the ground | 1 | 41,000, on a slower machine | 21 | 22 |
| And the wait starts with the first reply, with two tries a second and not four | 3 | 7,200; 8,300; 13,900 | 8; 8; 10 | 16; 9; 20 |
| And late writes are refused | 3 | 9,700; 15,000; 8,000 | 9; 9; 8 | 13; 19; 19 |
| The same later, on a slower machine; the second is the final code | 2 | 34,000; 30,000 | 15; not read | 16; 15 |

The first three rows and the last include 5,500 calls from two seconds without servers. In the others the servers were away for one. In the last row a start without calls took 15 to 19 s,
against 12 in the two before it. So **the target of 10 s is missed**, though nearly all failures end by then when the machine is at its best.

- **It was a congestion collapse.** Thousands of waiting searches went round the replicas, on code that was not yet compiled. Loading took 21 s in place of 15, elections took 5, and servers refused searches as overload.
  Now every reply says that its server is loading (`Warmth`). Such a range is not out, for gets and writes too, and two reads a second try it. This replaced a list of ranges that each tick had made.
- **A search needs one replica,** yet all three loaded the same ranges in the same order. Server and client now agree on who is first by the range's id. In the simulator all ground is somewhere before two thirds of the replicas are loaded.
  Its gain by itself on real processes is **not shown**: its one run was the fourth row.
- **Waiting made writes worse.** They were sent with a second left, and 3,700 a restart ended in doubt, where 1,000 had. A write that has used half of its time is now refused, which gave 1,100.
- **The last failures,** up to 60 a second, were mostly searches that a server shed as a crowd's, since its cold loop was late with its peers' messages. It no longer sheds while it loads, nor for 8 s after. Only the very last run had that.

In the first 14 s the compilers took 8.0 s of 26, the loaders 8.9 and the loop 4.7. So we tried to give the loop more:

| Tried | Failed calls | |
|---|---|---|
| Four, two or one loader | 41,000; 37,000; 20,000 | One run each, and misleading |
| One loader while the loop is over half busy (da53c573) | 15,400; 8,800; 11,900 | In turns with the fifth row above. No better, and ready 1 to 2 s later. Taken out. |
| A lower priority for both compilers | 36,000, against 37,000 | |
| The quick compiler alone | 14,000, against 37,000 | It shows what compiling costs. A JVM cannot turn the other on later. |

A client holds 16,384 reads, which is 7 s of this load. Later ones fail at once until the ground serves.

## Limits on what a loading server is sent

On [24 machines of two cores](full-size-run.md#the-third-24-machines), calls still failed after 75 s, though a start without calls took 21. A loading server refuses no backlog, and the limit for each range means little to a
server with hundreds. So its queue grew to the clients' timeout, and it spent its time on answers that came too late.

The scene here is three servers with 7 million copies and **one core each**, which they take for two, at 2,850 operations a second. They are away for a second. The machine was very busy, and the variants ran in turns.

| Each client thread has in flight | Failed calls | Writes in doubt | Last second with any | The slowest is ready, s |
|---|---|---|---|---|
| Any number | 46,000; 48,800; 53,200 | 5,200; 3,400; 1,900 | 29; 29; 26 | 23; 25; 24 |
| **8 reads** | 28,300; 42,300; 43,400 | 2,700; 3,100; 3,400 | 21; 23; 26 | 21; 24; 24 |
| And 4 KB of writes | 34,200; 47,600; 49,200 | 400; 800; 600 | 20; 27; 24 | 21; 26; 24 |

The limit on writes turns doubts into refusals, but more calls failed with it. It would also allow only one large write a round trip, for minutes if the data is larger than memory. It was taken out.
So was a slower polling of reads that wait for a lease, which changed nothing.

### A fixed limit was too low

Counting the client's requests by the second showed the next obstacle. All ground could be answered 12 s after the start, but eight reads at a time carried only 500 to 2,000 a second, while the query threads used a seventh of a core.
So the limit now follows the delay (`LoadingWindow`). That alone gains little, because four loaders, two compilers and the collector leave the loop and the query thread an eighth of the core each. So a start now has as many loaders as cores.

| In turns, after the next section's change | Failed calls | Last second with over 100; with any | The slowest is ready, s |
|---|---|---|---|
| 8 reads, four loaders | 37,400; 56,000 | 17, 24; 26, 30 | 21; 26 |
| A window, four loaders | 35,500; 51,800; 46,200 | 21, 23, 28; 22, 23, 30 | 29; 24; 28 |
| 8 reads, one loader | 50,600; 50,100 | 25, 25; 25, 28 | 36; 38 |
| **A window, one loader** | 29,500; 34,200; 41,200 | 16, 18, 21; 25, 28, 28 | 35; 35; 37 |
| At 6,000 a second: 8 reads, four loaders | 161,900; 131,300 | 31, 28; 33, 28 | 24; 23 |
| At 6,000 a second: **a window, one loader** | 134,800; 87,300 | 33, 23; 39, 23 | 39; 47 |

Two runs were lost to a late start of the load. The first pair at 6,000 also failed calls before the restart, which are counted.

About a quarter fewer calls fail, and **the last one fails no sooner**. The cost is that a server under load is ready later, since it serves meanwhile. Without calls, one loader is as quick as four.
Four loaders on one core are twice as many as a machine of two cores had, so both the gain and the cost should be smaller there.

## Where a start's time goes

The same scene, on one core. The profile is of the first 30 s under load, of which loading took 21.

| | Processor seconds |
|---|---|
| The optimizing compiler; the quick one | 5.5; 3.1 |
| Loaders: the ground's blocks 1.7, homes 1.7, merging runs 1.3. Across these, page faults are 1.3 | 5.4 |
| The loop | 4.9 |
| The query thread, refused searches included | 3.9 |
| The collector | 2.4 |
| A sweep that the import had left unfinished. Its rests are at most 5 ms, so on a full core it takes a full share | 1.5 |
| Starting Java and opening the disk, with the log's replay | 0.7 |
| Checkpoints and the log; reading cold rows | 0.8; under 0.1 |

**The roofline** for 2 GB on the disk and 1.5 GB in memory is about 1.3 s, going by the profile's own rates: 0.3 to read and check them, 0.2 to copy them, and 0.8 to fault in the pages. The loaders take four times that, and a start without calls ten times.
No part is over a third, so nothing short of storing blocks as memory has them, and of keeping compiled code, gives a multiple.

Each row below is three starts without calls. The variants ran side by side, one on each server, and took turns on the servers, since the machine's speed changed by a third within minutes.

| Change | Seconds until ready, before | After | |
|---|---|---|---|
| **Homes are loaded without garbage** (`HomeLoader`) | 17.1; 17.6; 18.0 | 14.3; 16.9; 16.3 | They made 2 of 3.2 GB. The collector takes 1.5 s, from 2.2. |
| And merging runs reuses its row objects | 14.3; 16.9; 16.3 | 14.5; 14.5; 15.7 | Every other thread was quicker too, so no gain is shown |
| Shenandoah skips its learning cycles | 13.6; 13.9; 13.7 | 14.5; 12.9; 13.1 | The collector takes 0.5 s less, but would meet its first import blind |
| Ten times the optimizing compiler's thresholds | 15.4; 14.7; 13.8 | 15.0; 15.0; 12.3 | It takes 0.9 s less, and the loaders and the collector more |
| Five times the quick compiler's | 15.4; 14.7; 13.8 | 16.0; 14.0; 15.3 | |

Two more were tried on all three servers, in turns, twice each:

- **Huge pages.** Shenandoah asks for them only for the initial heap, so a small server has 47 MB of them in 3.3 GB. With the whole heap from the start it has all, and was ready in 21 to 22 s, against 17 to 20.
  Our guess is that this virtual machine's host must back each afresh. What they would gain searches afterwards was not measured.
- **The ahead-of-time cache,** trained on a restart under load. Servers listen after 1.6 s in place of 2.8, but the loaders take 10.5 s in place of 7, and servers were ready after 28 to 31 s, against 22 to 26. We did not find out why.

Before any search is answered, 7 to 10 s pass on one core: 3 to start, and the rest to confirm the disks and elect, all in code that has never run. So on such a machine the target of 10 s is out of reach whatever the data.

## Electing before loading

For 0.7.0, with the gate and the client's windows. Three servers have 1.5 million items and a core each, which they take for two. Twelve clients offer 20,000 calls a second, and all servers are killed and started a second later.
The variants ran in turns, twice each, for 27 s, on a busy machine. Times are from the start of the slowest process. No checked answer was wrong.

| | Disks confirmed, s | Ready, s | A tenth of the calls succeed from second | Calls that succeeded, of 540,000 |
|---|---|---|---|---|
| Loading from the first moment | 8.3; 5.6 | 13.1; 12.1 | 14; 13 | 119,000; 180,000 |
| No loading until the ranges have leaders, for 5 s at most | 5.7; 4.6 | 18.2; 14.6 | 16; 15 | 111,000; 135,000 |
| That, and hot methods wait unprofiled while the optimizing compiler is behind (`Tier3DelayOn=1`) | 5.5; 4.7 | 22.3; 14.8 | 17; 16 | 96,000; 103,000 |

**Both lost, and neither was kept.** Confirming came sooner, but it was not what calls waited for. Our guess is that a replica needs its rows to apply the log that it has replayed, so that loading cannot come last. In the simulator, whose work takes no time, the disks are confirmed after 0.15 s
and all ranges are led after 1.4 s. So nearly all of a real start is processor time, and its order matters little.

The compilers took 35% of the cores throughout, and the cold servers answered only 50 to 85% of the load in seconds 20 to 25. **So the restart is not shortened.** We did not build a warm-up from made-up calls: it would need the same cores, which are never idle here.
What is left is to do less: load blocks without rebuilding them, and keep compiled code between starts.

## One server restarts

A restarted server got its full share of reads at its first ping, and each of them waited for a hedge. Now it gets none while it loads or catches up. For 20 s more it gets copies, whose replies are dropped,
so that it compiles the real path from real traffic. A slow start, as load balancers have, would still give over 1% of the reads to interpreted code. Searches made up by the server would miss its sockets.

It is spared only while two other replicas are fit. Otherwise a rolling restart would leave all reads to one.

| One run each | Calm p99, ms | The 47 s from the kill on | Ready after, s |
|---|---|---|---|
| Before | 5.9 | 6.9 | 28 |
| Cold servers avoided | 3.6 | 6.8 | 22 |
| And the next row of changes above | 4.5 | 7.8 | 20 |
| The last two runs | 11.8; 7.7 | 10.8; 11.3 | 26; 27 |

No call failed in any. **These runs show no gain in p99.** Hedges had already hidden the cold server, and what is left is the survivors' tail.

## A server falls silent

With two replicas left, a read needs both: one searches, and the other is its witness. No hedge is possible, so p99 shows every delay of either loop. That is inherent with three replicas.

| A server frozen for 10 s, profiled | p99 before, ms | Frozen | A survivor's optimizing compiler, s |
|---|---|---|---|
| The first time | 11.2 | 28.3 | 2.6 |
| The second time | 8.9 | 15.1 | 0.4 |
| With `threads=2`: the first; the second | 7.6; 20.0 | 12.9; 8.2 | |

In five runs without the profiler, a first freeze gave 9.1 times the calm p99 before these changes, and 3.1, 3.0, 1.4 and 2.6 times after.

So a first failure costs twice what a later one does, since it takes paths that the compiler had left out, as [found before](tail-through-failures.md#what-is-left). Nothing was changed for this.
