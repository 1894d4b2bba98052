# A crowd among 400 servers, and on small machines

## The problem

[crowds.md](crowds.md) settled the stadium, 32,000 writes a second in one cell, on 24 servers of a model. Among 102 it failed 163,260 writes. On 24 real machines of two cores it failed 1.26 million
calls, and never moved a replica.

Model figures are from `sim/simulate surge`, one seed each, with 360 searches a second at the stadium among 24 servers and 1,500 among more. `light` makes a tenth of the calm calls and charges for the rest
evenly, which is kinder than real calls. `sparse` has the 200 clients of 400 servers, and showed their failures on 102. `half-core` was built after the first real run, to fail as that did.
The model's copies were raised from 3 to 16 MB a second at a8d05aa0, since its crowd's rows are about a quarter of the real size and not a twentieth. Many runs were stopped early, and
other changes landed between them. So only large differences mean anything.

## The causes

The guess was that every server's homes send a small call to every leader. That is true, but 102 servers carried it steadily, with tunnels at 85%. What failed calls was **work that grows when a server is slow**.

| Seen in the fullest tunnel | Cause |
|---|---|
| At each split or handover, twice the calls, and hundreds of probes and pings | New pieces had no rest, and a refusal named no leader. Every home acted by itself. |
| 4,000 pings and replies a second, for 1,000 | Each search pinged all three slow replicas. The back-off was in time, and a client that searches there 7 times a second never met it. |
| Twice the searches, and later six times | Hedges, and reads that move after 200 ms, went to replicas that were just as slow. With hardly a write left, the tunnel stayed at 125%. |
| All searches on one server, during a move | It was the last to hold both halves, and clients ask the fewest servers. |

The real machines added five faults of the planner. Each of the first two would explain the first run; its logs do not say which did.

1. A saturated server's loop had only half a core, so it did not look busy.
2. A pending order to hand over a lead made a crowd "unsettled", and a straggler never takes one.
3. A straggler leads nothing, so it looked the idlest taker. In the second run two moves to such servers were given up and ordered again every 5 s, until the end.
4. The balancer moved a new piece for its size, before its leader had measured it.
5. A taker had to be 15% less busy than the giver, which early in a surge few are. One replica then stayed, and its server carried both halves.

## The design

- **A leader hears from about 20 servers.** Above 40, servers form 20 groups by their homes' keys. One of each group merges its calls for a leader. Longer rests would have been simpler, but need 400 round trips
  for each step among 400 servers. They were not built.
- **Being slow brings a server less work.** It is pinged after four reads have passed it over, and no read is hedged before twice its server's usual time.
- **Move early, and judge by waiting.** The time of a crowd's entries counts as busy. A new crowd needs room to double, and on two cores it is halved at its first split. From a loop with room a copy took 1 s, and from a saturated one 4 to 10 s.
- **Writes wait for a move**, for up to 1.5 s in each queue.

## What each change gains

| Change | Scene | Failed without | With |
|---|---|---|---|
| Groups, and rests that pieces inherit | 102, `light` | 386, with a tenth more of each tunnel free | 0 |
| The same | 400, `light`, to second 14 or 16 | 220,000 | 107,000: **not enough** |
| Steps wait out a handover | 102, `light sparse` | not run | 86,000 |
| Fewer pings | The same | 86,000 by second 19 | 249,000 by second 22, beginning 3 s later: **no gain by itself** |
| Entries three times in a rest, at homes too, with the last two | 400, `light` | 107,000 | 0, on three servers, with searches there at 5.1 ms |
| The same | 24 | Tunnels 61% full | 57%. Query p99 stayed at 4.2 ms. |
| Waiting counts as busy; room to double; lead orders do not unsettle | 24, `half-core light` | 208,000 | 69,000 |
| The same | 102, `light sparse` | not run | 446,000: the move set off the clients |
| Later hedges, with the model's faster copies | The same | 446,000 | 5,600 |
| Writes wait for a move | 24, `half-core light` | 38,000 | 419 by second 24, with write p99 at 5 s |
| Larger chunks from a slow server | The same, to second 25 | 16,000 | 4,200 |
| Halving at the first split | The same | 4,200 | About 97,000: **worse**, probably through fault 5 |
| Any taker with room; no preference for a moving range | The same | | 0 |

Without a least load, waiting spread the crowd until a search asked 16 servers. The least load limits that, but lets it take 17 or 18 where all are slow.

## Where it stands

At 76cad38e, and for 400 servers at b8714d75. Times are p99 in ms, over the whole surge.

| Model | Failed | Others' searches, calm to surge | At the stadium | Servers for 1 km | Last move, s after the height |
|---|---|---|---|---|---|
| 102 | 0 | 3.4 to 3.8 | **10.9** | 5 | 2 |
| 400, `light` | 0 | 5.7 to 4.0; links were still opening in calm | **104**; 7 once moved | 5 | 4 |
| 24, `light point`, built in 100 s | 0 | 3.6 to 4.2 | 4.3 | 2 | **23**, of calm ground |
| 24, `half-core light`, built in 100 s | 0 | 3.6 to 4.1 | **8.7** | **8** | -13 |
| 24, `half-core light point` | 0 | 3.6 to **4.4** | **7.6** | 4 | -3 |
| 24, `half-core light`, at b8714d75 with all machines taken as small | 0 | 3.6 to **5.1** | **13** | **11** | 9 |
| 102, `half-core light sparse`, stopped 19 s after the height | **26** | | up to 234 in a second | on 18 servers | still moving |

| 24 real machines of two cores, one run each | Failed |
|---|---|
| 1ad5b36c | 1,259,419 |
| b7ce90e2, with faults 1 and 2 mended. The hosts took 14% of the cores. | 893,000 |
| 81d4e827, with all of the above, and other work on stragglers and backlogs | **18,020**, of which 5,323 searches. A search of 1 km asked up to 20 servers, witnesses included. |

The groups have run on real processes only as nine servers in four groups, on one busy machine: 7,200 writes a second, no failure, and none of 7,282 checked answers wrong.

## What is left

- **Moving early has a price where it is not needed.** Among 400 servers of three cores, staying put gave 5.1 ms at the stadium, and halving gives 104, all from two seconds of the move.
- In the last real run the crowd's first three servers were stragglers again and again, and kept the most work to the end. Why they shed no more is not established. Their zones may have had no fit taker left, or moves beside them
  kept them unsettled. Such a server should probably hand over all of its share.
- The three replicas of a half move one after another, and the first copies come from the full leader. Only the first need do so.
- A new control leader forgets the goals of moves that are half done.
- At 24 servers others' searches take 1.24 times calm, as before. Every server's homes then have over seven times their usual writes, which no placement of the ground changes.

## Servers for 1 km in 30 cities

The planner gives a mean of 1.41 to 1.43, and 5 at p99. The aim was 1.2 and 3. A tenth of those circles hold over 9.7 million items, and one in a hundred 24 million, where a server holds 15 million.
We covered 8,000 such circles greedily with three ideally staggered tilings of hexagons, each of one server's items at the density around the circle. That ignores work, and is an estimate rather than a bound.

| Million copies on a downtown server | 15 | 17.5 | 25 | 30 |
|---|---|---|---|---|
| Mean / p99 | 1.41 / 5 | 1.33 / 4 | 1.19 / 3 | 1.14 / 3 |

So the planner is about as good as equal servers allow, and the aim needs downtown servers 1.7 times as large. Nothing was changed.
