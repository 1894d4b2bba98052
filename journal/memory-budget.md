# A hard limit on memory

## The problem

With 800,000 items of 1 KB and heaps of 512 MB, `near 49 3 3000km --limit 1 --layer none` ended all three servers of 40a14a3 with
OutOfMemoryError within 11 s, and again after a restart. Four causes, each enough:

1. A load ignored the budget. Eviction came at the next tick, and spared every range that had been used in the last 200 ms.
2. A search that met a cold range was run again from the start once it was loaded, so it kept all its ranges in use.
   A nearest search that finds nothing meets all of them.
3. In a heap under 4 GB, G1's regions are 1 or 2 MB, and a block with a value of 1 MiB takes 2 MB.
4. The queues had fixed limits that add up to more than such a heap: 96 MB of checkpoints, 64 of writes, 128 of pinned log, and five
   snapshots of 64.

## What was done

- Room is reserved before a load or a snapshot begins, by evicting. Logs count against the same budget.
- A range may be evicted 20 ms after it was loaded, however busy it is. Sparing busy ranges, as before, would let a full set of them
  starve a log that waits for its rows. For the same reason, loads for the log and for homes go before loads for searches.
- A search asks for one load at a time. If it has read anything it replies with that and `cold`, and the client asks for the rest
  by name. The tiling rule needed no change. Each round closes at least one range, so any search ends in any budget.
- Regions are 8 MB, so large values waste an eighth. Counting large arrays double would have held under any collector, but halves what fits.
- Queues take a share of a small heap (`Heap`), and ranges split at an eighth of the budget.

Keeping each evicted range's list of layers would have answered the empty search without a load. It was left out: it cures one
query and not its kind, and it is unknown after a restart.

## What the seeds found

One seed in twelve has `memory.mb=1`. With all 500 forced to it, three wrong guesses of mine showed, all as stalls:

- A sender looked for memory after its offer was accepted, and gave up if there was none. The receiver's reservation then hung for 6 s,
  and among six servers every transfer waited for another. Now the sender reserves first.
- Snapshots waited in line with loads. A range larger than the budget was loaded and evicted in turn for ever, and its move never
  found room. Snapshots now have up to half the budget without queueing, and logs count for half at most.
- A range stayed 200 ms, so a search got through one budget's worth in 200 to 300 ms, and one with a short timeout failed.
  Those who wait are woken by the load, so 20 ms is enough.

## Result

Three servers with `-Xmx512m` on a busy 32-core machine, one run each. No server died.

| | 800,000 × 1 KB | 700 × 1 MiB |
|---|---|---|
| That search, and after a restart | 6.0 s, 2.4 s | 2.3 s, 3.2 s |
| 500 small searches a second, evenly spread, with 10 writes: failed, wrong | 0, 0 | 0, 0 |
| Their p50 and p99 | 545 ms, 3.2 s | 260 ms, 0.9 s |
| The writes' p50 and p99 | 55 ms, 328 ms | 123 ms, 303 ms |

That is safe and slow: each search pays for a share of a 32 MB load. Only reading blocks in place of ranges cures that.
