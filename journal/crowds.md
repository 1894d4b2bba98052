# A crowd on as few servers as have room

## The problem

The stadium is 32,000 writes and 360 searches a second in one 500 m cell. On 24 machines of three cores, whose network was a tunnel on their own cores, 0.4.0 never settled: 17,000 and 52,000 calls failed,
and replicas moved until each run ended. The same writes, spread evenly, failed none. On one machine nothing failed, but a 1 km search asked 21 of 24 servers.

Most figures here are from `sim/simulate surge`, a **model**, one seed each. A server has a loop, a query thread and a tunnel. A message costs a thread 50 µs and each tunnel 65 µs. That price was chosen so that calm load fills
under half of a tunnel, since the real machines carried twice that load. Searching, the disk and the collector cost nothing, and no packet is lost. Other changes landed between the rows, so only large differences mean anything.

## The cause

| The old design, 24 servers | Failed | Query p99, ms: elsewhere; at the stadium | Servers for 1 km | Pieces; moves | Tunnels, % |
|---|---|---|---|---|---|
| Calm | 0 | 3.4 | 2 | | 43 |
| The writes spread evenly | 0 | 18; 20 | 2 | 2; 0 | 100 |
| The stadium | 1,064 | 52; 457 | 21 | 85; 161 | 99 |
| On 12 servers five times as slow (`surge 1 12 3600 100 5 slow`) | 64,839, and rising | time-outs | 9 | 20; 18 | over 100 |

1. **Packets.** Every server's homes send some of the crowd's writes, each in a call of its own. The first tunnel was full at 8,000 writes a second. Homes gathered their calls only once a reply was 40 ms late, so they *kept* a queue of that length in front of the searches.
2. **Spreading made more packets.** Homes gather by link, and 21 leaders are 21 links. At the top all 24 tunnels were full, so nothing could be gained by any move.
3. **The loop ran the wrong way.** A server's "speed" was its estimated work over its measured busy share. Spreading lowers the first and hardly the second, so servers looked slower, their limits fell, and they split further. The planner also aimed at an equal share of the surge for every server, needed or not.
4. **The wrong calls gave way.** A server whose round trip passed 150 ms refused up to 95% of the crowd's searches, which were 1% of its calls. The real runs failed 280 and 340 calls a second, of 360 searches: that fits this rule. It is an inference, since the model at the same size fails mostly writes.

The guess had been that more steps cross servers. They do, but a move is at most two steps, and three pieces already give 1.7.

## The design

- **Gather first.** A range that gets over one step in a round trip tells each home to rest for one round trip per server. All homes together then make about one call in a round trip, whatever the rate. If the network fills, the round trip grows and the calls get fewer.
- **Stay put.** The balancer neither counts nor moves a crowd. `Crowds` halves it, onto three other servers, only when one of its own is short of room.
- **Settle by construction.** A taker must end up with at most 0.8 of the crowds that the giver had, by *offered* load. So each step lowers a sum of squares that no measurement enters. A wrong measurement can cause a needless step, but never a circle. `PlannerTest` feeds it random ones.
- **Refuse searches only for searches**, when a crowd's are half of a server's work.

Speeds, forecasts of load, the surge term of the score, its calibration and the half-hour habits are deleted. [saturated-surge.md](saturated-surge.md) and [placement.md](placement.md) tell why they were built.

## What each change gains

| Change | Without | With |
|---|---|---|
| Staying put, with no rests | 1,064 failed | None in the 24 s that were run; at the top, query p99 22 to 25 ms elsewhere and 32 to 37 at the stadium |
| Rests | 22 to 25; 32 to 37 ms | 5 to 6; 4 to 6 ms. Writes there take 230 ms at p99. |
| Rests half as long, with 23 pieces | 6; 7 to 11 ms | 6 to 8; 8 to 12 ms. Not kept. |
| Splitting at 12,000 writes a second, not 4,000 | 23 pieces; 7 to 11 ms at the stadium | 8 pieces; 4 to 6 ms. On real servers 12.9 to 14.2 against 12.5 to 14.6: **no gain** there. |
| The client gathers writes that are slow anyway | 5.4 ms elsewhere | 4.1 ms. On nine real servers on a busy machine, those without the crowd took 45% of a core for 51%. |
| The crowd's ranges log every 8 ms | 4.8; 9.6 ms, on six servers after 15 moves | 4.3; 5.2 ms, on three, with none. Calm is 3.5. |

Calm locality gained too, since a popular neighbourhood is no longer spread. In `bench placement --world NATIONAL --seed 3`, a 1 km search asks 1.43 / 5 servers (mean / p99), for 1.83 / 8 while traffic was new and 1.49 / 5 after an hour. The
price is a busiest server at 2.3 times the mean, for 1.9. With 600 cities it stays at 1.00 / 1.

## On real servers

24 servers on 24 cores of an idle machine, with 12 million items. The crowd builds in 10 s and stays for 40. Three runs each, in turns. No call failed and no checked answer was wrong. The new build also has another collector and read path, which share in the times.

| | 0.4.0 | eca04479 |
|---|---|---|
| Servers for 1 km, p99 | 22, 21, 20 | 6, 4, 6 |
| Query p99, ms | 21, 14, 13 | 4.7, 4.1, 4.9 |
| At the stadium | 51, 41, 27 | 7.9, 5.2, 10.5 |
| Write p99, ms | 778, 232, 160 | 289, 153, 469 |
| Moves; of those, over 20 s after the height | 133, 159, 128; 9, 1, 1 | 14, 2, 19; **12**, 0, 0 |

This crowd is near the limit of three servers, so its one halving can come late. The machine is about 85% busy, mostly with the fixed costs of homes. In an earlier run (41905b5a) the host took the cores away: 6,015 calls failed, and halving did not help.

## What failed

| Tried | What we saw | Then |
|---|---|---|
| Rests only for a range that is four times as dense as the rest of its server | A server that led four pieces found none of them dense, and went from 800 calls a second to 7,000 | The rate of steps alone decides |
| Halving again in the same round, by the estimate | 45,000 writes a second took nine servers | One step, and then a measurement |
| Waiting for that measurement only where pieces had arrived | The givers were halved again within a second, on their old figures: 12 servers | The servers beside a moved piece wait too |
| Each replica leaves only if its own server is busy | A follower stayed, and the halves did not line up: 5, 7 and 8 servers | All three go |
| Busy means busy threads | Searches filled the tunnel with the loop at 25%. Nothing split or was refused, and calls elsewhere timed out. | Queues in the round trip count |
| Room for a quarter more | Among 102 servers the crowd stayed on three, with tunnels at 93%. Each hiccup raised the clients' pings from 1,600 to 7,000 a second, and 58,685 writes were refused. | Room for 40% more; probes back off; entries every 8 ms. Not enough: see below. |
| Letting a crowd's steps be late by six rests before any is refused (877ca779 has three) | A true overload's writes took 2.4 s | Reverted |

**Moving the calm ranges away instead** was not built. A full server has 2.5 GB of them, which is 40 s of copying, to free a fifth of its loop, and its neighbours must have the memory. Handing over their leadership is free, and is done.

**A crowd is not small.** Its 80,000 items are 13 MB, but a copy takes the notes and kept rows of 30 s of moves. In the model a move took 2 s early in the surge and 10 to 20 s later, and searches there took 20 to 50 ms meanwhile. So it pays to halve early or not at all.

## What it was not tuned to

| In the model; 24 servers unless stated | Build | Failed | Servers of the crowd |
|---|---|---|---|
| On one point | fcaa5d5f | 0 | 3 |
| In three places, with a third each. | fcaa5d5f | 0 | no move |
| Walking at 11 m a second for 55 s | fcaa5d5f | 0 | 3, with 7 to 10 pieces |
| 45,000 writes a second, which then leave | fcaa5d5f | 0 | 7, and then 4 |
| One of its servers dies | fcaa5d5f | 0 | 2, and 3 after the repair |
| 3,000 a second on one-core servers | fcaa5d5f | 0 | 3; the old design took 18 |
| 12 slow servers: built in 100 s; or with two power losses and a zone cut off | With the slack, since reverted | 0 | no move |
| 64,000 a second, stopped 20 s after the height | eca04479 | 0 | 10, still moving |
| **102 servers** | eca04479 | **163,260 writes**, no search | 6 |
| The same with an eighth of the calm load and data, and dearer packets | eca04479 | 11 writes | 5 |

**Among 102 servers the design fails in the model**, and worse than the 58,685 with which it stayed on three. Rests are at their cap, so a step takes nearly the 250 ms at which it is late. The crowd's tunnels are about 90% full, and overflow again and again while it splits and moves. Homes
then send less, the loops fall to 40%, and writes are refused. What overflows them is not established. Suspects: copies, which give way to nothing; new pieces, which have no rest until their first reply; and calls by old maps, about 1,000 a second after a split. The old design was not run at this size. [crowds-at-scale.md](crowds-at-scale.md) has the causes, and what real machines showed.

A crowd of *searches* that each need all of it remains beyond any placement: 12,000 a second are mostly refused, and 529 calm searches on the same ground failed with them. The planner learns that only by spreading it, and stopped at nine servers.
Turns go by range, so a server cannot spare a calm search of the crowd's own range. Turns by link would not do, since one gateway carries both. No cure was tried. `ReadQueueTest.aCrowdCostsNoOtherCallerItsReadOfTheSameRange` is expected to fail.
The old design was not run on this.
