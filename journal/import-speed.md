# Doubling the speed of an import

The target is 500,000 items a second into nine servers on 32 cores. `bench/measure import` gave 247,000 at 53acccd, and 488,000 at
13fdfbb. The second figure, and the shares in the table of changes, are from those commits' messages,
and were not measured again for this page. [The earlier figures](earlier-figures.md#import) have a later run.

## The limit

We took the half-idle machine for a stalled pipeline. But nine servers have nine loops, and at 242,000 items a second
those were 80% busy, at 9.8 µs a copy. The target needs about 5. The ground's index was a third of that, mostly
cache misses and moving blocks; homes were a fifth; parsing, serializing and sockets were most of the rest.

Flags and windows [did not move it](#flags-and-windows). The work itself had to go.

## What did

| Commit | The cost | The change |
|---|---|---|
| 0cbf9d5 | Inserting at random into the index and the homes' tables was over half of a loop. | New items go straight to the checkpoint, and each range is loaded once afterwards, in key order. |
| 0cbf9d5 | Finding each of thousands of pending changes by its name took five cache misses. | They end in nearly the order of their versions, so they are kept in that order (`PendingChanges`). |
| 255f3c7 | Looking up each step's name, so as not to count a repeat, was then a tenth of a loop. | The lookups of 16 steps are fetched together. |
| 9b4b8c6 | In random order each range got a few rows a round, and paid for an entry per handful. | The importer sorts 65,536 rows at a time along the curve, which saved a sixth of the loops' time and a third of their pauses. |
| 9b4b8c6 | The importer's one thread then stopped at 500,000 rows a second. | A second thread parses. |
| 9b4b8c6 | Rows beyond those that keep a server busy only wait there, to be copied by each collection and checkpoint. | The window is 10,000 rows a server, between 40,000 and 192,000. |

A pause goal of 200 ms for the importer came with 9b4b8c6. It made the import no faster, and 13fdfbb took it out.

### Writing without the rows

Every row is still an ordinary durable write, so an import needs no second way to be replicated, retried or recovered. What it skips
is the lookup, and these are the reasons that it may:

- Only a home's leader keeps its table. It looks up every name, and marks an entry whose names all have no row, so its followers need not look.
- The ground takes a marked step unseen only if its version is above all that the range held when its rows were last in memory. The
  key is then empty, or holds what another copy of the same step put there.
- Anything else, such as a move, a split or a query, has the rows loaded first. Their versions then rule out a late copy of the step.

Only ranges that an announced import finds empty leave memory. The price is that the load into memory comes after the import has
ended, and is not in its figure: a range's first query may wait for it. Rows that replace existing items gain only from the sorting.

The end of an import is inferred from the count of items. That count moved only in steps of a twentieth, so a small import that had ended could
look 5% short, and its ranges stayed out of memory for 30 s more (fixed in 11121b9).

## What is left

Three servers and the importer on 8 cores of a busy 32-core virtual machine, with 4 million rows of the same file, at 0dd7477. Five
runs gave 162,000 to 219,000 items a second. In the quickest, a loop took 2.4 µs a copy.

| Share of one server's CPU, over 6 s of that run | |
|---|---|
| The loop. Applying is a quarter of it, and two thirds of that is the homes'. | 45% |
| Checkpoints and merges of runs | 19% |
| The compilers | 19% |
| The collector | 8% |
| The log's thread | 7% |

No method has over 4%, so we saw no cheap gain. The loops were only about half busy. Our guess is that each waits out the others' pauses
and syncs, as every batch needs all of them.

In turn with those runs, f133400 gave 210,000 to 240,000, and won all four pairs. That looked like a cost of [the pulse](pulse.md). But a
later run of f133400 gave 168,000, and side by side on four cores each, the newer code differed by -6, +7, -3 and +5%.

## A million a second into three servers

Missed by a factor of four. With three servers each loop handles every row twice, for its home and its ground. These are single runs of 6 million rows with random ids, in this order, on a quiet 32-core
machine at e623179, with switches for the import's variants that are in no commit. Homes by then had one way to apply an entry, so followers fill their tables too.

| Variant | Items a second | One server's CPU, s |
|---|---|---|
| All applying on the loop | 159,000 (the machine's first run), 195,000 | 76, 59 |
| **Homes on four threads**, which was kept | 224,000; 235,000 with jobs of 512 KB | 61, 61 |
| No `Newcomers`: the ground stays in memory, and all is applied on four threads | 177,000 | 87 |
| That on eight threads, with jobs of 512 KB | 199,000 | 93 |
| That on four, with a pause goal of 100 ms | 178,000 | 91 |

So `Newcomers` stays: without it an import is a fifth slower and takes 45% more CPU, even where everything fits.

The target allows a loop 1 µs a row. On a busy machine, with all applying on the loop, it took 7, of which applying was 46%, and no method had over 4%. The collector paused it for a tenth of the time. The importer's main thread alone takes 1.8 µs
a row, and a server writes 1.1 KB for each. So no tuning of this path gets there.

[Bulk inserts](bulk-inserts.md) have since replaced this path and its sorting. Building files would get there, and was **not built**. The receiving end exists, since a snapshot now arrives as a run. What is missing is the promise: a name's home and its ground would have to appear together, with
other writers and repeated ids kept out, and an import that dies between the two undone.

## Flags and windows

These came first. They made an import gentler, but not measurably faster on nine servers. Rows are single runs of ten million items,
on two machines of 32 cores.

| Machine, commit | Servers' flags | Items a second | With the layout | Loops' CPU, s | Compilers' CPU, s |
|---|---|---|---|---|---|
| A, a90007b | Default, the machine's first run | 124,000 | 116,000 | 404 | 95 |
| A, 487912f | Default, its sixth | 242,000 | 213,000 | 294 | 87 |
| A | The quick compiler alone (second run) | 149,000 | 139,000 | 474 | 6 |
| A | Generational Shenandoah (third) | 166,000 | 152,000 | 444 | 110 |
| A | The parallel collector, 1 GB young | 214,000 | 192,000 | 353 | 95 |
| A | G1 at 200 ms, a touched heap, four threads each to collect and compile | 255,000 | 227,000 | 315 | 59 |
| B, fcca1fd | Default; a third run was stopped at 90 s | 149,000, 139,000 | 136,000, 127,000 | 482, 513 | 117, 127 |
| B, fcca1fd and its parent | Four threads each to collect and compile | 151,000, 160,000 | 136,000, 145,000 | 471, 452 | 84, 81 |
| B, its parent | And G1 at 50 ms | 146,000 | 133,000 | 496 | 88 |

On these virtual machines the first touch of memory is very dear, which halved A's first run and slowed Shenandoah's.
B's memory was touched beforehand. B was slower in threads whose code had not changed, such as the compilers, by about a third, and
its processors at times waited for their host. The older code was not run on it, so a regression at this size is not ruled out.

We looked for one on a single machine, in turn, with 5 million items, nine servers, `range.max-items=50000` and 21 cores:

| Servers | Importer | Items a second | Writes refused, and sent again |
|---|---|---|---|
| f69473f | f69473f | 254,000 | 166,000 |
| 11e2194 | Without the window below | 241,000, 244,000 | 661,000, 1,140,000 |
| 11e2194 | 11e2194 | 218,000 (the first run), 264,000 | 58,000, 18,000 |

### What was kept

These figures are for 3.3 million items into three servers on five cores.

| Change | Why | Effect |
|---|---|---|
| A window for each server, set by delay (`BulkWindow`) | The importer queued a second of work, and a server refuses when its queue passes 300 ms. | Refusals fell from 3.2 million to 0.1, and the clients' CPU from 7.0 to 4.8 s. |
| No merge of all runs while most rows are live | A store that only grew was rewritten at each doubling. | 4.4 GB written by each server rather than 5.7, and under half the CPU in merges. |
| Two clients, each with its own ids | One client's thread takes 2.3 µs a row, which would stop at 435,000 a second. | None at the rates of the time. |

A second import of the same file ran faster than the first, at 118,000 against 98,000. The slow second import that
[tuning](tuning.md) mentions was not reproduced.

### What was not

- **The JDK's ahead-of-time cache**, trained on the same import: 94,000 a second against 85,000, which is near the noise. Each
  build would need a training run with a cluster.
- **Other flags for G1.** Promotion at once or after one collection, and a lower `GCTimeRatio`, changed little. A goal of 50 ms
  halved the time paused, but [lengthened the pauses of the peak mix](collector.md). Four threads gained about 8% on 32 cores, and
  were not tried on small machines.
