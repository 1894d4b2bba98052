# Staggered territories, kept by one score

## The problem

A search costs a request on every server that it touches, and waits for the slowest. Placement has to keep neighbouring
ground together, and yet balance size and work, move little, and never oscillate. It runs on an event loop that also
answers queries.

## The three placements, on the same traffic

`./meander bench placement --world W --servers N --seed S` at 76b9500: 2 billion items in about 38,000 ranges, any replica
answers, 5,000 searches a radius. The weights were tuned on seeds 1 to 5; these are seeds 101 to 103, and 101 to 110 for 30 cities
on 400 servers, each run once. Every figure is the **worst** of its seeds. Servers touched are mean / p99. Fullest and busiest
are against the mean server. The baselines are cut afresh with full knowledge; staggered is what the shipped planner reaches
after an hour of steady traffic, and "new" is before that.

| World, servers | Placement | 1 km | 20 km | Fullest | Busiest | Copied for 10% more servers |
|---|---|---|---|---|---|---|
| 600 cities, 400 | scattered | 5.47 / 20 | 53.2 / 131 | 1.01 | 1.45 | |
| | contiguous | 1.09 / 2 | 1.73 / 4 | 1.01 | 1.49 | |
| | staggered, new | 1.00 / 1 | 1.43 / 4 | 1.13 | 1.42 | |
| | staggered | 1.00 / 1 | 1.42 / 4 | 1.13 | 1.42 | 12.1% |
| 600 cities, 1,000 | scattered | 5.81 / 23 | 71.5 / 205 | 1.01 | 1.65 | |
| | contiguous | 1.19 / 3 | 2.65 / 7 | 1.01 | 2.14 | |
| | staggered, new | 1.06 / **3** | 2.46 / 8 | 1.15 | 1.69 | |
| | staggered | 1.01 / 1 | 2.45 / 7 | 1.15 | 1.87 | 14.0% |
| 30 cities, 400 | scattered | 36.3 / 128 | 159 / 224 | 1.01 | 1.53 | |
| | contiguous | 2.00 / 6 | 10.6 / 28 | 1.01 | 4.68 | |
| | staggered, new | **2.17** / 20 | 15.6 / 51 | 1.17 | 1.85 | |
| | staggered | **1.56** / 6 | 13.5 / 40 | 1.17 | 1.89 | 13.5% |
| 30 cities, 1,000 | scattered | 46.3 / 196 | 342 / 574 | 1.01 | 1.85 | |
| | contiguous | 2.78 / 9 | 23.5 / 68 | 1.01 | 6.17 | |
| | staggered, new | **2.90** / 21 | 31.9 / 92 | 1.16 | 1.90 | |
| | staggered | **2.49** / 11 | 30.6 / 92 | 1.16 | 1.88 | 16.7% |

The goal for 30 cities is a mean of 1.5 at 1 km. On 400 servers eight seeds give 1.34 to 1.40 and **two miss it, with 1.52 and
1.56**; the ten average 1.41. The earlier score gave 2.07 and 2.14 on those two, and 1.68 where this one gives 1.40. While the
traffic is new the ten average 1.61. On 1,000 servers the goal is out of reach: a downtown circle holds more items than a server.
Contiguous is better for 20 km in dense cities, because it ignores work.

Added servers take patches from all around, which widens searches: on 1,100 servers the p99 for 20 km in 600 cities is 9 or 10.

Live, on one machine, with the earlier score: 30 servers, 20 million items in 30 cities, hedges included. The same run with
today's score is in [the earlier figures](earlier-figures.md#servers-touched-by-a-search), and reaches slightly more servers.

| | 1 km | 20 km | Fullest | Copied |
|---|---|---|---|---|
| After `bench load` | 1.008 / 1 (2,342 searches) | 1.55 / 3 (529) | 1.06 | |
| After adding 3 servers | 1.001 / 1 (1,569) | 1.82 / 4 (380) | 1.06 | 12.9% of ground, 11.7% of homes, in 27 s |

The searches were `--radius R --layer lockers`, which touches the same ranges as all layers. A further 20 km run
without hedging, during a stall of the machine, gave 1.67 / 4. While the servers were added, 44,776 searches had no
error, and none of the 3,963 checked was wrong.

## Decisions

- **Goals first, moves later.** The balancer changes only where ranges should be, and moves follow at a bounded rate.
  Calling off a copy refunds its price, so a range that is passed along twice is copied once. Goals are kept by span,
  so splits inherit them.
- **Neighbours come from geometry, not from sampled searches.** 48 points around each range say which ranges its
  searches reach. No search has to be reported, and it works for ranges that are still empty.
- **A link's cost depends only on how many servers its two ends share.** That gives staggering with no notion of a
  zone's slot, so uneven zones, two zones and none need no code of their own.
- **Empty ranges start from a chain along the curve**, which the balancer then bends. With the earlier score, growing
  from one range ended up as good and copied 9% of the data on the way, against 2%.
- **Leadership passes along paths.** With three homes a server, a server that leads too many often has only busy neighbours.

## Hot for good is not a surge

Seeds 2 and 3 missed the goal by far. With no traffic at all, seed 3 gave 1.35, so the geometry was sound. But a popular
neighbourhood counted as a surge for ever, and a surge is spread until no server has a fifth of a mean server's work above
its share of it. Every search there then asked all of those servers.

On 30 cities, 400 servers and seed 3; the steps add up:

| Change | 1 km | Busiest | Fullest |
|---|---|---|---|
| None (64fc375) | 1.92 | 1.70 | 1.10 |
| Nothing is a surge | 1.57 | 2.37 | 1.11 |
| Links follow searches seen by 90%, not 50% | 1.53 | 2.45 | 1.11 |
| Work costs nothing up to a wall | 1.53 | 1.93 | 1.13 |
| Size weighs 3 for 15, up to a wall | 1.50 | 1.96 | 1.16 |
| The inner ring at 500 m for 250, and heaviest | 1.47 | 1.96 | 1.16 |
| Shipped: size 5, the slope for work kept, links twice as heavy, spread first and gathered later | 1.47 | 1.88 | 1.16 |

No better: prices and least gain cut to a quarter (1.52, and twice the copying), flatter or steeper staggering (1.55, 1.59),
and a ring at 1.6 km to stand for the circle's diameter (1.53).

- **Walls, not slopes.** A slope pays in reach to bring many servers from 1.6 to 1.4, and still lets the worst one reach 2.4.
  The price is balance where it hardly buys anything: with 600 cities on 1,000 servers the busiest went from 1.65 to 1.87 and the
  fullest from 1.09 to 1.15.
- **The lighter size weight is also what cut the copying**, from 19.3% to 16.7% at worst. New servers stop filling sooner; on
  the tuning seed the emptiest held 0.75 of the mean.
- **Time tells the two apart.** A habit is the traffic passed through two averages of 15 minutes, so a stadium's first five
  minutes count for a twentieth. The one-minute average would have gathered a stadium again during the event. Only searches
  count: spreading divides writes cleanly, but multiplies the requests of a search.
- The model goes through both stages, since a real cluster must gather what it has first spread. That copies 1 to 4% of the data
  with 30 cities. Habits live in the control leader's memory, so a new leader pays it twice more.

What is left, for seed 3 at 1.54: the densest 11% of searches touch 3.4 servers, and 3.2 with no traffic; the 12% in hot
neighbourhoods downtown touch 2.2, since no one server may carry them. Going lower means a server over twice as busy as the
mean, which in the model is its whole capacity.

## What went wrong

- The leader sends every copy and is removed last, so one founder sent a whole layout, 75 ranges a round. A swamped
  leader now hands over first. With twice the allowance for empty ranges, the moves ended after 50 rounds in place of 110.
- Half of a round went to chasing pointers between ranges. Links and holders are now flat arrays.
- The first weights were tuned on one seed, which happened to have no hot spot downtown: 1.37 there, and up to 2.14 elsewhere.
- [stadium.md](stadium.md) has the oscillations.
