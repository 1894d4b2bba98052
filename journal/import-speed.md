# Why an import stays at half its target

The target is 500,000 items a second into nine servers on 32 cores. The changes below made an import gentler, but **not
measurably faster on nine servers**. Rows are single runs, with the file of `bench/measure import`.

## The limit

We took the half-idle machine for a stalled pipeline. But nine servers have nine loops, and at 242,000 items a second
those were 80% busy, at 9.8 µs a copy. The target needs about 5. The profile is flat: the ground's index is a third, mostly
cache misses and moving blocks; homes are a fifth; parsing, serializing and sockets are most of the rest.

## Ten million items, on two machines of 32 cores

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

## What was kept

These figures are for 3.3 million items into three servers on five cores.

| Change | Why | Effect |
|---|---|---|
| A window for each server, set by delay (`BulkWindow`) | The importer queued a second of work, and a server refuses when its queue passes 300 ms. | Refusals fell from 3.2 million to 0.1, and the clients' CPU from 7.0 to 4.8 s. |
| No merge of all runs while most rows are live | A store that only grew was rewritten at each doubling. | 4.4 GB written by each server rather than 5.7, and under half the CPU in merges. |
| Two clients, each with its own ids | One client's thread takes 2.3 µs a row, which would stop at 435,000 a second. | None at today's rates. |

A second import of the same file ran faster than the first, at 118,000 against 98,000. The slow second import that
[tuning](tuning.md) mentions was not reproduced.

## What was not

- **The JDK's ahead-of-time cache**, trained on the same import: 94,000 a second against 85,000, which is near the noise. Each
  build would need a training run with a cluster.
- **Other flags for G1.** Promotion at once or after one collection, and a lower `GCTimeRatio`, changed little. A goal of 50 ms
  halved the time paused, but [lengthened the pauses of the peak mix](collector.md). Four threads gained about 8% on 32 cores, and
  were not tried on small machines.
