# Cold ground: pages in place of ranges

## The problem

A range was in memory whole or not at all. With data at three times `memory.mb`, 500 small searches a second had a p50 of 545 ms
([memory-budget.md](memory-budget.md)): each paid for a share of a 32 MB load.

The roofline, for the nearest 20 with values of 1 KB: the answer is 22 KB, and its circle lies in about four stretches of the curve. So a search
needs about four reads, whatever the format, and the disk's random reads divided by four bound the rate.

## Options

Only the first was built. The others were set aside on paper.

| Option | For | Against |
|---|---|---|
| **Pages: any spans of a range in memory, each with an index of its own** | A range that fits is one page, so its searches run the same code as before. Nothing new is stored, so a restart rebuilds nothing. A page is built off the loop, and comes or goes in one step. | A page has all layers and all values. Searches over several pages must look for repeats. |
| Leaves of the layers' trees that are either present or a reference into a file | Exact boxes and field summaries guide the search | The trees must be stored, or rebuilt by a scan at each start. Every merge of runs moves the references. A test at each leaf of the hot path. |
| No cache: search the runs for each query, and rely on the page cache | Least memory of our own | Changes that are not checkpointed need a second index. A hot spot in a cold range pays for parsing at every search. |
| Values in files of their own | Searches without values read less | The usual search wants them: twenty more reads in place of four, and a second kind of garbage to collect |
| Pages off the heap | A resident size near `memory.mb` | `Columns` and `Packs` work on `byte[]`, and the Java 17 client shares `Packs`. Each page would need an exact release. Not attempted; it is the main thing left. |

## How it came out

- **Page borders are not fixed.** A read makes pages of what it fetched, widened to the blocks. A whole range is cut up only when the CLOCK hand
  finds it in use, so a server with room never pays for pages.
- **A search stops, and does not skip.** Skipping absent keys, as whole ranges were skipped, would send a nearest search through all that is cached, and answer
  thousands of spans. It stops at the first absent keys that matter, and `ColdPlan` picks 2.5 times the answer's bytes, nearest first. That took 1.13 rounds a search.
  Absent keys that cannot matter are reported as answered, so the client's tiling rule needed no change.
- **Reads do not queue behind checkpoints.** They use the last commit's runs. That is right for any page that was clean when it left.
- **Notes stay in memory.** They are stored at a range's first key, except after a merge. One replicated flag says which, so opening a range is one read.
- **Marks.** Each checkpoint's run spans all keys, so a small read would fetch a block from each of up to 45 runs. Two bytes a row tell which have none of its keys. A Bloom filter cannot answer for a span.
- **Layers.** Four bytes a block. Without them, a search for a layer that is not there read every block in its circle.
- **Splits** need exact counts of their parts, which every replica must agree on. Loading the range for that would flush up to an eighth of the cache, so it is only read through.

## Wrong guesses

| Guess | What showed it | Change |
|---|---|---|
| Marks make the number of runs harmless | After a load, no row is dead and nothing sweeps. Six large runs each had rows everywhere: 10 reads a search. | While ground is read from the disk, rows newer than the last sweep count as dead. Then 6 reads, the scrub's among them. |
| A search may wait four rounds for all it needs | 11 of 100 seeds with 16 KB for rows outlasted their notes | A search without a limit replies after one round, since its rows are final. Rows keep an eighth of the budget, and logs count for half of that at most. The three were changed together. |
| One number for each range says when absent keys may be read | By reasoning, after slow moves on a busy machine: one dirty eviction makes every read of the range wait for a checkpoint | `UnstoredKeys` keeps the spans |
| A search may ask for its range to be loaded if it fits | By reading: each fits by itself, so after a restart all were queued | Only the background fill loads ranges, the last used first |
| The old background fill would do | Three servers with 15 million items each, all of which fit, failed half of 20,000 operations a second 14 to 20 s after a restart. Ranges used to load on demand, up to the whole budget; the fill takes one at a time and stops at 80%. | When all ranges fit they are all loaded, four at a time. Checked since on one server only: whole in 12 s, then no failure. |
| An import's entry is blind or not as a whole | An import fell to reading pages midway: one late step made the next entry late | Only the late step reads |

## Figures

They are in [the earlier figures](earlier-figures.md#ground-larger-than-memory), from 1a4379d; the in-memory comparison is with 39a1477. A cold search costs 1.1 to 1.5 ms of
processor time against some 50 µs in memory. It crosses threads four times, and each of its reads sleeps once. Reading a search's spans side by side, and direct reads, are untried.

## What was kept of whole-range loading

`Newcomers` was meant to go. Without it, an import of 6 million rows into three servers ran at 177,000 to 199,000 a second, against 224,000 and 235,000, and took 45% more
processor time. `SpareArrays` stays because blocks are still on the heap. Dropping a layer still loads each range, so ranges still split at an eighth of the budget.

## Tests

Seeds with `memory.mb=1` now also draw a size for the disk's indexes, which leaves as little as 128 KB for values of up to 60 KB. `PagesTest` applies the same
entries, late copies among them, to a whole range and to one that is evicted and read at random. Six rules of `sim/mutate` belong here.

## Pages are a poor stopgap when everything fits

Straight after an import of 3 million items, three servers on 8 cores were sent the peak mix at 5,000 a second, for 10 s after 2 of warm-up. All runs are on one machine.

| | Failed calls |
|---|---|
| 0.2.0 | 0, 0 |
| Searches read pages while one range at a time is loaded | 22,337, 21,765 |
| Four ranges at a time | 4,891, 4,898 |
| And a search waits for its whole range | 3,643, 3,689, of which 2,754 were queries |
| **And for 3 s after that, a backlog of reads is no overload** | 441, 1,833, all of them writes |

Loading takes all the cores, and 0.2.0 let its reads wait a second or two. The last row was not timed without the one before. Writes' queues still take this for an overload.

## An import's runs piled up

A check against 0.4.0 found searches failing just after a load. Large checkpoints had come to be left unmerged, up to 128 of them, since a sweep would soon rewrite them anyway. That is free while all ranges fit in memory.
Here it left 59 runs where 0.4.0 left 13, and a search reads a block of each until the sweep, which began some 20 s later. Now they pile up only while all ranges fit.

The scene is that of `bench/measure cold` with a million items, heaps of 1 GB and 1,000 calls a second. Three servers shared three cores of a busy machine, and the versions ran in turns.

| | Just after loading: failed, of 10,000 | Its p50, ms | Its CPU, µs | A later search, µs | A move, µs |
|---|---|---|---|---|---|
| 0.4.0 | 0; 0; 0 | 3.4; 3.3; 3.3 | 1,660; 1,700; 1,700 | 1,420; 1,530; 1,390 | 2,440; 2,490; 2,380 |
| Before | 1,852; 1,306; 761 | 150; 68; 77 | 3,560; 3,190; 2,990 | 2,040; 1,720; 2,320 | 2,700; 2,320; 2,560 |
| After | 0; 0; 0 | 7.0; 3.7; 3.1 | 2,040; 1,780; 1,740 | 1,450; 1,360; 1,500 | 2,410; 2,450; 2,480 |

No checked answer was wrong. What the extra merges cost such an import was not timed.
