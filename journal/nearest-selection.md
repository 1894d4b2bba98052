# The nearest N by selection

## The problem

Three quarters of the peak mix's searches want the nearest 10 to 50, and finding them was a quarter of the query threads' time. Every row of every opened
block went through a tournament. A read-only prototype, with planar distances and columns of integers, took half the time by one sweep and a quickselect.
We took that for the algorithm's gain. Most of it was not.

## The choice

One algorithm serves plain searches, filters, shapes, pages, piles and the poles (0b256c24). It is branch and bound.

- **Blocks are read nearest first**, 2 to 16 at a time, so that their cache misses overlap (`Frontier`).
- **Rows get a score** from the Taylor series of the squared arc, to the fourth order (`Ruler`). Within a degree of the centre it errs by under three parts in
  ten million, at any latitude. Farther blocks, and those across the antimeridian, are measured exactly.
- **A quickselect** cuts the rows down to N whenever there are a quarter too many (`Candidates`). Only rows that score about as the Nth does are measured and
  sorted, and mostly that is one. Names are hashed only once rows have come from two indexes, or from one that may repeat them.
- **A pile is pruned by key.** The Nth row is known exactly, so a node on one point is dropped if its first key is later.
- **A page's bookmark** is two masks for a block (`EarlierPages`), since the rows that lose a tie with it are a prefix.

The prototype's first bound, from 2N neighbours on the curve, was not taken over. Beside a city it can take in the whole city, and under a filter it gives no bound.

A search of the mix opens 3.9 branches, reads 4.3 blocks with 176 rows in two batches, and selects 1.7 times.

## Figures

All are from a 32-vCPU AMD EPYC virtual machine **with a load average near 90**, and none was repeated on an idle one. Runs differed by a third, so
the variants were loaded into one process, and took turns of 1,000 searches. Compare only within a row. The index alone, with 1.5 or 2 million items of
the bench in ranges of 70,000, and the mix's queries; µs of processor time, with the copy of the rows:

| | Before | After |
|---|---|---|
| The mix's nearest 10 to 50, five runs | 13.2, 12.1, 11.1, 12.0, 12.1 | 11.3, 10.7, 9.6, 10.7, 10.6 |
| The same under ZGC | 12.7 | 11.5 |
| Of all layers | 24.6 | 23.5 |
| With warm caches | 5.0 | 4.1 |
| Of a layer of 2,000 items | 13.4 | 10.2 |
| Beside a pile of 200,000 | 9.3 | 8.9 |
| The nearest 1,000 | 213 | 122 |

`IndexBenchmark 130` and `FilterBenchmark`, in two processes side by side, best passes of one run:

| | Before | After |
|---|---|---|
| The nearest 20; 50 | 7.8; 11.9 | 7.9; **14.0** |
| 20 of a rare layer; of five layers | 7.0; 20.4 | **8.1; 22.2** |
| 20 on a pile of 200,000, warm; in 16 ranges; off the pile | 7.3; 11.8; 4.2 | **7.9; 14.4; 5.9** |
| The nearest 10,000 | 2,190 | 1,090 |
| 10 where 30% match; 2%; 0.05% | 11.8; 26.6; 52 | 10.4; 19.7; 47 |
| Page 50; 5,000 | 23; 155 | 23; 160 |

So large limits take half the time, filters 10% to 30% less, and the mix about 12% less. Small searches in the second table look worse. Timed in turns, in the first table,
no like case was, so we put that down to noise. In a server under the mix, nearest searches went from 25.3% of the query threads to 23.1%. **The aim of halving them is missed.**

## What is left

In one process, the prototype takes 4.9 µs where this takes 9.1, and copying the rows alone 0.7. Of this search, waiting for memory is 36%, selecting and settling ties 17%,
scoring rows 12%, boxes and their queue 12%, finding the ranges 9% and writing packs 8%. The prototype reads 8 bytes a row where a block's header and offset take
about 20. It has no ranges, and its nodes need no pointers, since it takes no writes.

## What did not help

Each by itself, on the mix's nearest searches.

| Tried | Before | After |
|---|---|---|
| Walking down for eight waiting searches together, to overlap their misses (76fae9ba) | 9.06 | 8.87; small circles lose 5% |
| A histogram of scores before the quickselect (20520fcb) | 10.63 | 10.68 |
| Pivots chosen from three, by rank (79ad23de) | 10.63 | 10.57 |
| Measuring the Nth row only at the end (195be95b) | 10.63 | 10.42 |
| One block more in a batch; one fewer | 10.79 | 10.65; 11.06 |
| Fetching ids and 1 KB of values ahead; all values | 10.73 | 10.77; 10.79 |
| Blocks of 6 KB | 10.66 | 11.40; circles lose 21% |
| Branches of 14 | 10.66 | 10.91 |
| Opening other ranges in one step, which would load cold ground needlessly | 10.66 | 10.33 |

We expected most from the first, since a search waits for about 15 misses in a row. That it gained so little suggests that the number of cache lines counts, and not their order.

Two small changes stayed. A branch knows whether its children are blocks, so that choosing a batch touches none of them; that was not timed alone. And a search of a whole
index reads no keys (01f163e7): 11.59 to 11.40, and 22.35 to 22.04 for circles.

## How it is checked

`SearcherTest` compares with brute force as before, and now also pages through piles of thousands at equal distances, a ring and a smear, at a pole and across the
antimeridian. `RulerTest` holds scores to exact distances. The mutations are `nearest-doubt`, `nearest-ties` and `nearest-repeats`.

The mutation `late-ground` ([query-threads.md](query-threads.md)) is no longer caught, and rightly: no row is taken for good before the end, so a range that gains its
lease in mid-search does no harm. We then deleted the check, and brute force showed that it also keeps a range from being read twice. It stays, under `each-part-once`.
