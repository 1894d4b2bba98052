# On separate machines

The aim was 12, 48, 400 and 1,000 servers of one core, each with 1.5 million copies and 950 operations a second. The current figures are in
[the earlier figures](earlier-figures.md#scale); the simulated thousand is in [simulated-scale.md](simulated-scale.md). The sections up to
[400 servers](#400-servers) are about the code of f69473f and earlier, for which only 12, 46 and 154 machines could be had:

| Servers | Offered a second | Failed | Query p50 / p99, ms | Write p99, ms |
|---|---|---|---|---|
| 12 | 11,400 | 0 | 2.8 / 22 | 121 |
| 46 | 25,000 | 0 | 2.1 / 12 | 83 |
| 46 | 43,700 | 0 | 7.2 / 71 | 243 |
| 154 | 73,000 | 0 | 2.5 / 22 | 135 |
| 154 | 146,300 | 2.3%; 24% with the stadium | 14 / over 10,000 | over 10,000 |

Those ran with `replication.pace-us=5000`. The later one-core runs on 12 and 48 servers, with defaults, were no better, and at the higher rate worse; the machines were others.

The machines matter. Their network is a tunnel that runs on the same single core, and the host throttles that core. At
950 operations a second a machine was about 80% busy, 13 points of it stolen, while the JVM used 21 to 27%. A bare TCP
handshake, 2 to 3 ms when idle, had a p99 of 22 to 61 ms. So no run could show a query p99 under 10 ms at that load, and
all of them were near saturation.

## Packets

Seen at 12 servers: query p99 of 46 to 56 ms and write p50 of 66 to 79 ms, with the tunnel's processes above the JVM in
`top`. The first guess, slow syncs, was wrong: they took 0.8 ms.

Four changes were made together, so their shares are not known: one connection per pair of servers in place of one each
way, whose bare acknowledgements we took to be up to half the packets (not counted); commit notices to a home's followers ride on the next append; a
server whose ranges are all writable says so, which saves homes asking about each; and `replication.pace-us=5000`. The
second run also had one load thread in place of two. Query p99 fell to 22 ms and write p50 to 50 ms.

## Laying out a large import

Seen at 148 servers: 150 s after the start 0.3 million items were in, and three servers held 49 times the mean. The layout
cut the ground into about 1,000 pieces while it was still on its first three servers, and ordered up to 150 moves from each
at once. Ranges there kept losing their leaders, and so did the control range, which dropped the plan. At 46 servers the
same code had worked. Now the first cut makes about two pieces a server, 60 move at a time, and the wait grows with the
cluster. With that, and elections of 0.8 s in place of 0.5, 154 servers were laid out in about a minute (1,457 ranges, 2,548
moves), and took 77 million items with 2 more moves, no split, and the fullest server at 1.12 times the mean. The layout
has since become a tree, and its plan is logged ([simulated-scale.md](simulated-scale.md)).

## The stadium, on servers that are already full: not solved

At 46 servers and 25,000 operations a second, the stadium's servers refused queries from 7 s into the surge until the run
ended; 3.5% of the run's queries failed. The busiest stayed at 3 to 5 times the mean. Part of that was later found to be the
decoding of notes ([stadium.md](stadium.md)); that fix came after both runs here.

At 154 we guessed that the thresholds were too high for such slow servers, and lowered `range.hot-writes` to 400 and
`range.hot-read-ms` to 40. That was wrong, or not enough. In the surge's first minute there were 92 splits but only 34
moves, and the five hottest ranges were still on the same three servers. Those were so saturated that their ranges kept
losing leaders, and a move needs its leader for several steps. A quarter of all operations failed, among them writes
refused by homes as overloaded: a change that waits for a swamped range keeps its place in its home's limit, which all
ground shares. No checked answer was wrong.

What we would try next: shed reads before Raft's messages starve, judging by the delay of those messages rather than by
the search queue; add a hot range's new reader before anything is removed; and give each ground range its own share of a
home's limit.

## Idle ranges

With 561 replicas an idle server used 5.3% of a core, nearly all of it cache misses in one heartbeat per range per tick.
Letting idle ranges skip ticks while their servers hear each other gave 3.2%. Shortening the lease from 1.6 to 1.2 s, for
quicker failover, then raised it to 4.1%, since renewals are what is left. All three were taken on a busy machine. One renewal
for all the ranges of a pair of servers brought it under 2% ([pledges.md](pledges.md)).

## Real power loss

`meander check` ran for 150 s against six servers on six machines, at commit 91395f0, through three single power losses,
one of all six within seconds of each other (cut off from one another first), a two-way and a one-way partition, and a clock
put forward three hours. Unsynced writes were really dropped. All five promises held, over 34,369 saved writes, 9,014
searches, 4,544 chased items, 55 splits, 37 merges and 119 replica moves.

The lowered thresholds had a price too: rewriting the 7.7 million bikes between runs set off 7,000 load splits, all merged
away again within minutes.

## A zone cut off

At 154 servers and half the load, one zone was cut off for 28 s. No checked answer was wrong and the cluster was whole
afterwards, but 5,211 queries, 0.3% of those in that time, failed for want of a majority. The errors name one server in a
surviving zone, which lost half its core to the host in those seconds, so its ranges had one sound replica. We did not
confirm that all the failures were its.

## 400 servers

The first runs, at 53acccd and 580f519, on hosts that took up to 40% of some machines' time:

| Servers, cores each | Offered a second | Failed | Query p50 / p99, ms | Write p50 / p99, ms | Round trip p99, ms |
|---|---|---|---|---|---|
| 12, 1 | 11,400 | 0 | 2.9 / 34 | 89 / 162 | 10-12 |
| 48, 1 | 22,800 | 0 | 2.6 / 15 | 70 / 129 | 8-16 |
| 48, 1 | 45,600 | 265 | 40 / 2,621 | 175 / 1,049 | 42-166 |
| 400, 1 | A disturbed ramp | From about 290,000 | | | |
| 400, 2, with the stadium and two power losses | 190,000 | 0 | 3-4 / 47 | 34-47 / 82-672 | 12-23 |
| The same for five minutes | 380,000 | 18% of queries | | | up to 2,000 |

### What a sparse link costs

Every home writes to every ground leader, so 400 servers have 160,000 links, each with a call every two seconds. Counted on one server's
sockets during a load, half the packets were bare acknowledgements: a reply comes too late to carry one, and nothing follows it. Each
of those packets is at least one more in the tunnel. At 2,900 packets a second each way, a one-core machine had no idle time left, with the JVM at a quarter of it.
Cutting the batches of a lone write from 18 to 7 ([packets.md](packets.md)) left this part alone. Relaying steps along a grid would make links 20 times denser for
twice the hops; by arithmetic that is still too sparse to batch, so we did not build it.

### Loading

| Try, on one-core machines | Items a second | What we saw |
|---|---|---|
| Batches of 4,000, in runs of 200 neighbours | 80,000 | A batch waits for the last of 400 servers, about 2 s. Over 1 s counted as slow, so the window stayed at one batch. |
| Slow means 1 s more than the quickest | 80,000, beside a second layout made by mistake | One item a packet saturated the machines. |
| And runs of 4,000 | 100,000 rising to 240,000 | Machines half idle |
| Batches and runs of 40,000 | 500,000, then none | A run swamped one range. All loaders waited for it, so the import seemed over, and its writes set off splits by load. |
| Batches of 40,000, runs of 4,000 (kept) | 410,000 | One stall of over a minute, as other machines joined the network, made one loader of 40 give up. |
| The same, two cores a server and twice the loaders | 1,200,000 | No stall |

A file in random order has no runs, and was not tried at this size.

### Not solved

As these stood after those runs. The first has since been [cured](broken-links.md), the second [eased](write-windows.md), and the last is [below](#the-full-peak).

- **A server that reaches only some others.** Three machines lost part of their links. Two of them, in different zones, held a load at
  50,000 items a second while `status` said healthy; destroying them freed it. Their homes could not reach some ground, and kept their leaderships.
  A home should give up leading when ground that others reach stays silent to it.
- **Bulk writes into hot ground.** Undoing a run's writes, which are mostly in the hot 1%, kept a few one-core servers saturated and their ranges changing leaders for as long as we
  watched, a minute and a half. One refused about 15,000 resent writes a second.
- **The layout at 1,000.** The simulator lays it out in 37 s, with unlimited CPU. On real machines, ten servers to eight cores, it made 4,800 moves in 28 s, and then the control range
  lost its leader repeatedly for two minutes. No logs were kept. [slow-control.md](slow-control.md) has a way to get the same symptom, and its cure.
- **The peak itself.** Load machines of four cores could not send 8,000 operations a second each to 400 servers: failures ranged from 19,000 to a million by machine, and their own handshakes took
  up to 2 s. We cannot say what the servers would have done.

### A check that we spoiled

The five-minute run at the full peak flagged 8,212 of 572,755 answers. To count the servers of 1 km searches we had started three more benches, with only queries and another number of shards. Finding no marker
of theirs, they spent the whole run putting all 20 million bikes back where they were generated. All 470 examples that the run kept are bikes, and those that we read had been moved by the run and were then elsewhere, as that
would cause. This does not prove that all 8,212 are. The next run had no such process, and none of its 153,172 checked answers was wrong, but it had half the load and half the items. Its zone was cut off just as the load ended, and so shows nothing.

## The full peak

### The load machines were the limit

We had blamed the servers' sparse links for the collapse at 380,000 a second. An echo program in C, on five machines and without Meander, showed that the tunnel has one
thread a machine, and spends about 200 µs on each side of a lone request. A load machine of four cores at 3,000 requests a second was a quarter busy. One of two cores had a p99 of 48 ms, against 8.8.
So what counts is machines rather than cores, and eight cores with four servers had been the wrong shape.

| Run | Machines | Result |
|---|---|---|
| 12 servers, 9aa1fba | 6 of four cores, and 6 of three for the load; 1-12% stolen | At 11,400 a second, query p99 16 ms on a round trip's p99 of 11-14. No failure up to 58,900 (p99 54); from 66,000 the load lagged by seconds. |
| 400 servers, b9bee71 | 200 and 96 | Formed in 10 s and loaded 1.4 million items a second. The machines were lost before the run, with no result. |
| 48 servers, b6d5dde | 24 and 24; none stolen | p99 6 ms through every event. [Figures](earlier-figures.md#scale) |
| 400 servers, b6d5dde | 134 and 60; none stolen | Five minutes at the peak with no failure, at a p99 of 26 ms |

The hosts were much quieter for the last two than for any before: an idle handshake took under 1 ms rather than 2 to 3. So the gain over the earlier runs is partly theirs, and we cannot say how much.

### What limits 400

The JVMs used 0.27 of a core each at the peak, about 280 µs an operation, as against 270 among 48. So the server's own cost does not grow with the cluster. But the median machine was half
busy, three fifths of that outside the JVMs, and a bare handshake had a p99 of 19 ms. Among 48 servers more load shares packets, and six times the load took machines from 33% to only 52% busy. Among
400 a link has a call every two seconds, so twice the load should be nearly twice the packets; we did not count them. The failures of the ramp named servers on a few machines, often several servers
of the same one, and the busiest server did two to three times the mean work. Placement knows zones but not machines, so it can put a downtown's neighbours on three servers of one; we did not confirm that it had.

Searches of 1 km touched 1.66 servers in calm and 2.0 to 2.2 once the stadium had spread, with a p99 of 4 and 5. They follow the items into downtowns, where such a circle holds up to 64,000 and hot ground is spread on purpose.

### A zone that returns

When the zone came back after 30 s, 606 of the 794 homes were halved within a quarter of a second, about 1,800 moves followed, and the fullest server went to 1.42 times the mean. No call failed. Among 48, some 280 moves
followed the faults. A zone counted as out only while all its servers were silent. The first to report ended that, and every other was then past the 30 s for one server, and given up.
After a real power cut, when machines boot minutes apart, the whole zone would have been copied onto the first few. The planner's test had brought all servers back in one round, and we had taken that for the general case.

| Option | Verdict |
|---|---|
| A zone is out while most of it is silent | The last half would still be given up at once, and two dead servers of three would wait half an hour. |
| A fixed grace after the first return | It must outlast the slowest boot, and delays the repair of those that never return. |
| Each return starts the usual wait anew for the rest (`Patience`) | Kept. In the planner's model, a zone of four that returns 25 s apart copied 23 million items before, of 12 million in all, and now none. |

That change has not run on separate machines.

## 0.2.0 and 0.3.0 on 24 machines

Each server has a machine of two cores, 500,000 items and 950 operations a second of the peak mix, from `bench --shard` on eight others. The network is a tunnel with a round trip of a little over 2 ms.
Three alternating runs of 20 s, after 55 s of warm-up. No call failed. The [floor](../docs/bench.md#the-floor) ran once.

| | 0.2.0 | 0.3.0 | Floor | Target |
|---|---|---|---|---|
| Query p50, ms | 2.5, 2.5, 2.5 | 2.5, 2.6, 2.6 | 2.2 to 2.8 | |
| Query p99, ms | 12.4, 12.6, 13.4 | 12.5, 13.2, 14.3 | 16 to 39 | |
| Servers for 1 km, mean / p99 | 1.51 to 1.57 / 4 | 1.02 / 2 | | 1.1 / 2: met |
| Write p50, ms | 37, 32, 44 | **21, 20, 21** | 7 to 8 | 15: **missed** |
| Write p99, ms | 104, 68, 114 | 79, 79, 63 | 34 to 43 | |
| TCP segments a second, thousands | 597, 592, 576 | 567, 568, 566 | | At most a fifth more: met |
| Server µs | 386, 370, 373 | **447, 452, 438** | | Half: **missed** |

One more run of 110 s had a power loss, a pause of 6 s, and a zone cut off for 15 s. None of 2 million queries failed, and the worst window's p99 was 21 ms. Three of 527,000 writes were refused as the zone returned.
