# Staggered territories, kept by one score

## The problem

A search costs a request on every server that it touches, and waits for the slowest. Placement has to keep neighbouring
ground together, and yet balance size and work, move little, and never oscillate. It runs on an event loop that also
answers queries.

## The three placements, on the same traffic

`./meander bench placement` at 3fb637f: 2 billion items in about 38,000 ranges, any replica answers, 5,000 searches a
radius. Servers touched are mean / p99. Fullest and busiest are against the mean server. The baselines are cut afresh
with full knowledge; staggered is what the shipped planner reaches.

| World, servers | Placement | 1 km | 20 km | Fullest | Busiest | Copied for 10% more servers |
|---|---|---|---|---|---|---|
| 600 cities, 400 | scattered | 5.33 / 20 | 53.6 / 122 | 1.01 | 1.33 | |
| | contiguous | 1.09 / 2 | 1.71 / 4 | 1.01 | 1.78 | |
| | staggered | 1.00 / 1 | 1.43 / 4 | 1.08 | 1.51 | 13.6% |
| 600 cities, 1,000 | scattered | 5.61 / 22 | 71.5 / 183 | 1.01 | 1.60 | |
| | contiguous | 1.19 / 2 | 2.64 / 6 | 1.01 | 2.07 | |
| | staggered | 1.03 / 2 | 2.53 / 8 | 1.09 | 1.65 | 16.1% |
| 30 cities, 400 | scattered | 34.2 / 125 | 157 / 217 | 1.01 | 1.43 | |
| | contiguous | 1.92 / 5 | 10.0 / 28 | 1.01 | 1.91 | |
| | staggered | 1.37 / 5 | 11.9 / 35 | 1.10 | 1.82 | 15.3% |
| | staggered, grown from one range | 1.33 / 5 | 12.3 / 36 | 1.12 | 1.87 | 15.8% |
| The same, seed 2 | contiguous | 1.96 / 6 | 9.8 / 28 | 1.01 | 4.11 | |
| | staggered | **1.62** / 7 | 12.2 / 37 | 1.11 | 1.97 | 15.6% |
| The same, seed 3 | contiguous | 1.89 / 5 | 9.8 / 28 | 1.01 | 4.20 | |
| | staggered | **1.80** / 7 | 12.2 / 36 | 1.11 | 1.92 | 15.4% |
| 30 cities, 1,000 | scattered | 44.4 / 198 | 337 / 544 | 1.01 | 1.65 | |
| | contiguous | 2.74 / 9 | 22.9 / 68 | 1.01 | 3.25 | |
| | staggered | **2.43** / 11 | 30.1 / 88 | 1.12 | 2.18 | **19.3%** |

The goal for 30 cities was a mean of 1.5 at 1 km. It is met on seed 1, which the weights were tuned on, and **missed on
seeds 2 and 3**. Those have a hot spot that makes a contiguous server four times as busy as the mean; the planner
spreads it until the busiest is under two, and searches there widen. It is also missed on 1,000 servers, whose
territories are less than half the size. Contiguous is better for 20 km in dense cities, because it ignores work.

Live, on one machine: 30 servers, 20 million items in 30 cities, hedges included.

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
- **Empty ranges start from a chain along the curve**, which the balancer then bends. Growing from one range ends up as
  good and copies 9% of the data on the way, against 2%.
- **Leadership passes along paths.** With three homes a server, a server that leads too many often has only busy neighbours.

## Tuning, on 30 cities and 400 servers, seed 1

| Weights at 250 m, 900 m, 3 km, 12 km | Other change | 1 km | 20 km | Fullest | Copied |
|---|---|---|---|---|---|
| 0.6, 0.8, 0.25, 0.1 | | 1.48 | 12.4 | 1.09 | 13.7% |
| the same | least gain 0.001 for 0.004 | 1.41 | 12.6 | 1.10 | 14.0% |
| 1.2, 2.4, 0.4, 0.1 | | 1.36 | 11.6 | 1.14 | 14.3% |
| the same | steeper staggering, least gain 0.002 | 1.39 | 12.4 | 1.14 | 14.8% |
| the same | size weight 15 for 10 (shipped) | 1.37 | 11.9 | 1.10 | 15.3% |

## What went wrong

- The leader sends every copy and is removed last, so one founder sent a whole layout, 75 ranges a round. A swamped
  leader now hands over first. With twice the allowance for empty ranges, the moves ended after 50 rounds in place of 110.
- Half of a round went to chasing pointers between ranges. Links and holders are now flat arrays.
- Seed 2 was 1.68 while a permanently popular neighbourhood was treated as a passing surge. Counting its searches in
  full after a few minutes gave only 1.62: the spreading itself is the cost.
- [stadium.md](stadium.md) has the oscillations.
