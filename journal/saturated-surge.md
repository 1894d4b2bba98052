# A surge on servers that have little to spare

## The problem

On 154 one-core machines the stadium collapsed: 92 splits but 34 moves in a minute ([scale.md](scale.md)). The limits of load
were absolute, and suited a core several times as fast. Even on fast servers the first move came 3-6 s after the first split.

## The rehearsal

`sim/simulate surge` is a **model**. Each message costs its sender and its receiver 130 µs and 8 ns a byte, or a quarter of
the 130 if it shares a turn on its link. That makes a server 50-60% busy at 950 operations a second; the real ones were about 80%. Searching, the
disk and the collector cost nothing, answers are small, and the network never drops a packet. It checks no answers.
Other changes to replication landed between the rows below, so only large differences mean anything. Each row is one seed.

| 60 servers, to 8,000 writes a second in 15 s | Servers that hold the cell at 15 s | Stadium write p99 then |
|---|---|---|
| 71ab43d | 4 | 1,392 ms |
| 3f05684 | 33 | 364 ms |

## What we built

| Delay or fault | Change |
|---|---|
| A new piece's rates started at zero and took seconds to be believed, and so did a new leader's | Rates are true from their first 0.4 s, and reports before that are marked and ignored. Pieces are pinned only that long. |
| A range split a second after it passed the limit | It splits half a second after its trend does. |
| Absolute limits | They fall with the server's speed: estimated work over real busy share. |
| Three moves in turn, each waiting out a lease, the leader last | The lease is given back, and the leader goes second. Up to eight small copies travel at once. |
| Servers stayed at 100% while the planner saw balance | Crowds count for more while one saturates a server (`Headroom`). And a range needs 1% of a server's work to be a surge, not 3%: 50 small pieces had nearly all passed for calm. |
| One piece's searches delayed all of its server's | A queue of their own, and shedding by the round trip to peers. |

`Headroom` was tried with a ceiling of 1 (off), 2 and 3 on 60 servers: at 5,100 writes a second the cell was on 28, 38 and 38
servers, and none of the three saturated. With 3, a crowd of 8,000 writes a second took 84 of 100 servers, so the ceiling is 2. We keep it because real
packets cost more than the model's; the model alone does not show the need.

## What failed

- **Lower limits for every range (3f05684).** On real servers, the compiler's warm-up looks just like a slow machine, and rising load
  like a trend. Twelve servers split about 100 ordinary ranges in each warm-up. Both now apply only to a range that is crowded, against the
  rest of its server.
- **Crowded against the server as a whole (c53d5f3).** A range with over 28% of its server's items could never qualify. At 400 servers the first split came
  at 5,900 writes a second. Against only the *other* ground, a quiet town beside one idle piece qualified and had searches refused.
  It must now also be under half of the server's items.
- **Splitting sooner made it worse at 400 (496e348).** 60 and 100 servers had shown nothing. Homes pace their calls range by range,
  so 400 homes and 12 pieces on one leader can make a queue of seconds, and each step of a move waited in it. Pieces now start led by
  all three replicas, and homes send to a swamped server in bursts (`Bursts`). The two came together, so their shares are not known.

| 400 servers, 1,067 more writes each second | Moves in seconds 2-7 | Leaders of the cell at 7 s | Worst stadium write p99 | Failed writes by 9 s |
|---|---|---|---|---|
| 496e348 | 13 | 4 | 4,046 ms, and rising | 2,788 |
| eb09239 | 117 | 28 | 1,474 ms | 0 |

That second run (`surge 1 400 32000 1500 30`: 10 GB, and about 25 s for each simulated second) went on to 32,000 writes and 1,500 searches a
second at the cell, beside 380,000 operations elsewhere, and no call failed on the way. The stadium's query p99 was 220-244 ms in seconds 3-5, and 22 ms at the
top; elsewhere it was 4-7 ms. The cell ended in 209 pieces on 288 servers, which is more than it needs, and three servers stayed at 100%. We did not find
out which. A power loss on one of the cell's leaders held writes for 2.1 s and failed no call. We stopped the run 2 s after the control range's leader
lost power, before the zone was cut off.

## On real servers

`bench/measure stadium` ran once on each of two commits, on a 32-core machine with 20 cores for the 12 servers, five clients and the usual collector. That
machine was slower than the one on which 45,000 operations a second was half capacity: the servers used 9 cores. Times count from the
start of the ramp, and include the status's lag of 1-2 s.

| | Failed queries | First split, first move | Seconds over twice the settled p99 | Busiest / mean, settled |
|---|---|---|---|---|
| Cell, f69473f | **4,612** | 6 s, 8 s | 3, against a p99 raised by the collapse | 1.74 |
| Cell, 66b03d0 | **33,041** | 3 s, 9 s | collapsed | 1.97 |
| Point, f69473f | 0 | 7 s, 10 s | 1 of 35, settled 12.1 ms | 1.82 |
| Point, 66b03d0 | 0 | 3 s, 6 s | 5 of 35, settled 5.6 ms | 1.84 |

Both cells collapsed 26 s or more into the surge, when the layout had settled and the crowd's inserts had turned into moves. In the second the
load itself ran up to 561 ms late (p99), so we suspect its five clients, which must merge notes into answers of 100,000 items. That is not
proven. Six servers at 18,000 a second went through the same turn with no failure and no rise in p99. The experiment now has eight clients.

Several of the slow seconds came with no split or move, and showed in all queries alike. The servers' collectors paused for up to 39-112 ms.

## What spreading cannot do

Suppose that a fifth of 300,000 queries a second go to the cell. A quarter of those are circles of 100 m to 1 km, of about 1,800 items downtown, and
nearly every one needs every piece. So each server of the cell gets about 4,000 requests a second however many there are, and the
answers come to about 6 GB a second. These are estimates from the mix, not measurements.

Worse, that work looked like heat, which split and spread the pieces further, which multiplied it. The part of a search that each
further server repeats is now left out of heat and of placement, though not of the work shown in `status`.

| Option | Why not |
|---|---|
| More readers of each piece | Each applies all of its piece's writes, and costs the leader packets. With room for 1,000 operations a server, the 20 or more readers that each piece would need do not fit. |
| Cuts that nearest-N seldom crosses | Cuts already fall on round cell borders, and nearest-N is the part that does divide. |
| Readers of only the layers that the crowd does not write | This would work, as those circles want bikes and lockers. It needs a filtered log and a second kind of lease. Not built. |

So such searches are refused, and the rest is protected as far as it can be. In the model, 36 servers with 20,000 searches and 4,000 writes a second
at the cell served them all with 30 servers at 100%. With a zone cut off as well, queues grew to seconds and calls elsewhere failed too.
