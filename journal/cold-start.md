# A cold start

## The problem

After a restart of six servers with 15 million copies each, 0.4.0 failed calls for 56 to 70 s, and `/readyz` passed long before that ended. The target is 10 s.

All figures below are of **one** such server: 3 cores, `-Xmx5900m`, `threads=2`, 277 ranges that take 3.5 GB. The machine was shared and busy, and the same build loaded in 15 to 19 s.
The page cache was not dropped. The load began when `cluster start` returned, 4 to 7 s after it was called:

    meander bench --items 15000000 --random-ids --seed 5 --rate 950 --warmup 0 --timeline --no-undo

## The profile

All three cores are busy until the last range is in. Processor time of the first 30 s, before any change:

| Threads | Seconds | Of which |
|---|---|---|
| Whole reads | 23.9 | Putting rows into the ground's trees 11.6; merging runs 3.2; homes' tables 2.6; sweeps of homes that are about to be loaded 1.2. Across these, ZGC's committing of the heap is 2.7 |
| The JIT compiler | 9.1 | |
| The loop | 6.5 | |
| The collector | 5.1 | |
| The query thread | 4.8 | Planning page reads that are then not made, 0.9 |
| Unnamed threads that had ended | 4.5 | Probably the compiler's too |

The whole reads alone are 8 s of three cores.

## The cause

Only searches failed. Writes go on by the row and the page, and waited about 2 s at p99 in the worst second.

A search waits a second for its range, and is then answered with that ground left out. The client could not tell this from a replica without a lease. After 4 s it took the range for out,
and failed its searches at once, with most of their 10 s left.

## What was tried

| | Failed calls in each run | Seconds with any |
|---|---|---|
| Before | 1,294 (profiled), 855, 1,216, 949, 513 | 10, 9, 9, 9, 8 |
| Searches read pages, while 4, 2 or 1 ranges are loaded at a time | 4,015; 4,853; 5,328 | 10; 13; 17 |
| Pages, 4 at a time, and a backlog is no overload while any range loads | 735 | 10 |
| No pages, and that same rule, in one run that loaded unusually quickly | 12 | 5 |
| A reply says `loading`, and the client counts no outage | 0, 0, 0, 66, 262 | 0, 0, 0, 2, 2 |
| **And the ground is loaded before the homes** | 0, 0, 0 | 0, 0, 0 |
| Both, with pages, and a backlog is no overload | 59, 150 | 1, 2 |

No checked answer was wrong. The last three runs of the first and fifth rows, and the last two rows, were taken in turns.

- **Pages were the wrong guess,** as they were [after an import](cold-ground.md#pages-are-a-poor-stopgap-when-everything-fits). The query thread cannot keep up with 750 cold searches a second beside
  the loaders and the compiler. With one loader it still refused over half of them for 8 s. Fewer loaders only make it last longer.
- **`loading` turns failures into waits.** Searches begun in the first second had a median of 3.7 to 5.9 s and a p99 of 7.4 to 9.8 s. That is close to the timeout of 10 s, so a slower machine still fails its first ones.
  The client tries the other replicas as before. `cold` could not carry this news, since a client that gets it does not turn to another replica.
- **One server hid half of the cause.** With three replicas, the simulator showed ground left out for want of a lease while it was being loaded.
  So a starting server also says `loading` of a range that has a leader and is not yet in memory. That came after the runs above. One more run with it had no failed call.
- **Ground first** spares searches about a second, which is near the noise. It matters only before the first searches come: from then on their ranges go first anyway.
- **The cost:** if all replicas' disks hang while they load, a search fails at its timeout, and not after 4 s.

## Readiness

`/readyz` now also waits until the server first has nothing to load: 15 to 19 s after its start, from 2 to 3. A rolling restart that waits for it no longer stops the next server while this one is cold.
`cluster start` and `status --wait` do not wait for loading.

A first version also ended that wait if not all ranges fit. On the full server the wait ended at once, most likely because the estimate is too high until a range of each kind has been loaded.

## What followed

One server hid most of the problem. With three, on two cores each, this design still failed calls for 25 s: see [restarts](restarts.md).
