# Bulk inserts: an import's rows stay packed, and wait for the server

## The problem

With 15 million copies a server, an import took the servers from their callers. On 24 machines they gave up their leads 70 times. The command returned before its ranges were in memory, so calls failed after it had said "done".
And it was slow: 230,000 rows a second into three servers, against a target of a million, since each row was an ordinary write with its own objects, receipt and step ([before](import-speed.md)).

## The roofline

For rows of 165 bytes, and three servers that share one disk of 1.7 GB/s:

| | Bytes written a row and server | The disk allows, rows a second | A loop may take |
|---|---|---|---|
| Rows only, as sorted runs | 275 | 2.0 million; 1.7 if the importer must spill | nothing |
| Through both logs | 645 | 880,000 | 1 µs a row for a million |
| 0.4.0, measured | 1,270 | 450,000 | It took 3.1 µs |

## Staged runs, or the log

| | Staged runs | Packed through the log (chosen) |
|---|---|---|
| Speed | A prototype without network, repeated ids or commit made 560,000 to 600,000 a second on 12 cores, where 0.4.0 made 161,000 | See below |
| Home and ground appear together | Needs a commit over all ranges, and an undo for an importer that dies | The home logs first and rolls forward, as ever |
| Other writers, repeated ids, several importers | A fence, or a merge at the commit | The home decides, as ever |
| Splits, moves, recovery, the feed | Each must learn of staged files | Each sees ordinary changes |
| Memory and disk of the importer | Two external sorts | A window |

We chose the log because it adds no second way to be replicated or recovered. Staged runs were **not built**. We guessed that packing would bring the loop to 0.8 µs a row. That was wrong by over a factor of two, and the target is missed.

## The design

- **Only new items go packed.** A home skips any name that it has a trace of, and the client writes those singly. So there are no departures, a late copy can overwrite nothing, and rows need no receipts. One receipt for the request answers a retry, in both parts of a home that has split.
- **The packed path knows only the usual course.** A floor, a stuck range, a new leader, a split, a drop or a recovery unpacks the pending change into ordinary ones. Both forms mean the same, so replicas need not agree on the form.
- **The importer sorts each request along the curve.** A step is then a stretch of the same array.
- **A lane saves one batch at a time**, retries included. That keeps the order of an id without the old pause of all batches after each failure.

The first version did not check that a name is in the home's span. The simulator found it in about ten of 70 seeds, as writes applied twice.

## What it gains

6 million rows into three servers, on 32 idle AMD EPYC cores, three runs of each in turn. The new figure includes reading the ranges into memory, and the old one does not.

| | Rows a second | One loop, s | One server's CPU, s | It wrote, GB | Importer's CPU, s |
|---|---|---|---|---|---|
| 0.4.0 | 196,000; 271,000; 265,000 | 18 to 21 | 53 to 79 | 7.4 to 7.7 | 36 to 49 |
| Packed, and nothing else | 314,000; 345,000; 321,000 | 13 to 14 | 48 to 53, of which 6 to load | 6.9 | 27 to 29 |
| The same in tmpfs | 344,000; 380,000; 352,000 | 12 to 14 | 46 to 50 | | 26 to 30 |

That is 5749ff61. The later changes (e67bf9ec, 3a8b8575) were timed only on eight cores of a busy machine, where all variants are short of processors. Their counts are steadier than their times:

| Change | Effect, for one server and 6 million rows |
|---|---|
| Large checkpoints are not merged before the next sweep | 7.3 GB written fell to 6.2. The merge then follows the import, at a fifth of a core. |
| Checkpoints of 32 MiB, not 16. Each writes all pending items twice, to the manifest. | 6.2 GB fell to 5.5 to 6.0 |
| Ranges that are filled on disk apply on the helper threads, and inserts begin together | The ground's share of the loop fell from 15% to 7%, and preparing took 2% |
| Inserts begin every 60 ms, not 20 | The loop took 14.6 s against 13.8. Not kept. |

On that machine, single runs of 3 million rows gave these. With `memory.mb` at an eighth of the data: 23 s, against 38 for 0.4.0. The same file again, so that every row replaces one: 35 s against 25, with 45 s of a server's CPU against 38.
Our guess for that loss is the sorting of 65,536 rows, which went with the old loader. Replacements are now sorted within a batch and paced, and have not been timed since.

Six servers on 18 idle cores took 30 million items in 108 s, ranges in memory included; 0.4.0 took 107 s without those. One server gave up its leads once. The one folder that was measured had 4.9 GB, and no call failed in the calm that followed.

What is left on the loop, from a profile on a busy machine, is flat:

| | Share |
|---|---|
| Its part of applying at home; of that, growing the tables is half | 18% |
| Its part of applying on the ground | 7% |
| Reading and writing sockets, frames and the log's batches | 27% |
| Raft, steps and their answers | 20% |
| Ticks | 6% |

Each byte passes a loop about eight times, for two logs and their peers. So a million a second needs the bytes off the loop, and on one shared disk it needs staged runs. Servers with a disk each do not have that second limit.

## Pacing

A fixed share of the processor would need a cost for each kind of machine. The loop's lateness needs none, and shows a busy loop, a want of cores and the collector alike. So the rate falls by 30% at each tick of 20 ms that is late, and rises otherwise.
Late is 3 ms while the server has other callers, and 50 ms without. Every server leads homes, and the importer waits for its slowest lane, so local signals slow the whole import.

3 million rows beside 2,850 calls a second, with three servers and the importer on eight cores of a busy machine, under G1. One run each, so these figures may mislead.

| | The import, s | Query p99 in its median second, ms | In its worst |
|---|---|---|---|
| No import | | 3 to 6 | |
| 0.4.0 | 21 | 22 | 46 |
| Paced | 43 | 7 | 99 |

The worst seconds were the last three, when each server loaded four ranges at once. Half of the processors had seemed a safe share, but these servers share theirs. Beside callers they now load one at a time.

Replacements first skipped the queue, since the importer learned to send them singly. They now wait in it too, and the home turns them away unlogged. The rate also falls while a server is far more starved than its peers. Batches in which every row has a time to live are still not paced.

## On machines of two cores

24 such servers took only 125,000 rows a second, which is the least pace. In 100 s they stepped aside as [starved](failing-servers.md#starved) 92 times, and over half of those began in a cycle of the collector. Each time moved all leads and unpacked the inserts
in progress. Most of the spells were over within a second.

| Option | Verdict |
|---|---|
| Always ask for 2 s of evidence | A server that is slowed fourfold under ordinary writes then has them refused (`GoodputScenarioTest`). |
| **Ask for 10 s, only during an import** | Kept. An import has work to put off, so its pace falls meanwhile. |
| **Slow the import only on a server that is five times worse off than its peers** | Kept. A fixed limit of 6 ms held every busy server back. |

| | Rows a second | Stepped aside | Rows unpacked |
|---|---|---|---|
| 24 machines, before | 125,000 in the first 100 s | 92 in 100 s | 95,000 on one server, beside 265,000 packed |
| After | about 540,000 | 0 | |
| Four servers on two cores each of a busy machine, before | 55,000 | 15 | 352,000 of 5 million |
| After | 94,000 | 0 | 0 |

Each row is one run. In the last two, three busy loops took a server's cores for 1.5 s of every 10. The runs after also have the districts below, and other changes of the same hour, so the gains in speed are not those of this change alone.

## Towards 400 servers

Two billion items in 15 minutes are 5,600 a second for each server, which the least pace about allows. There the cost is in messages, as a home's rows scatter over 20,000 ranges. So all servers begin their inserts at the same instants, 20 ms apart for each 32 servers, and batches grow with the cluster.

64 simulated servers with 5,946 ranges and four importers, at 40 µs a message and no cost for applying:

| Rows come | Path | Rows a second and server | Step calls a row | Entries sent a row |
|---|---|---|---|---|
| In runs of 4,000 neighbours, as from `bench load` | Single writes | 30,000 | 0.017 | 0.026 |
| | Packed | 43,000 | 0.020 | 0.031 |
| In random order | Single writes | 8,300 | 0.65 | 0.46 |
| | Packed | 11,900 | 0.48 | 0.20 |

The packed runs had twice the rows in flight. At 400 servers a file in random order will cost nearly one call a row, and we expect it to be near the limit. One call for each server instead of each range, or sorting a million rows at the importer, would be the next step.

Three more changes came from calculating that load with 100 importers. None was timed by itself.

| Problem | Change |
|---|---|
| A batch waits for the slowest of about 200 servers. One of them is always a second late, which closed the importer's window to one batch. | What counts as slow grows with the cluster, up to 3 s. The window grows only while it is used. |
| An insert that a slow home kept refusing was sent again until the timeout. All 16,000 rows of its batch were then in doubt, and the importer wrote singly until the homes had forgotten that. | In the last 4 s such an insert counts as refused, and only its rows are tried again, packed. |
| The runs of `bench load` were strips across a city, so nearly every row would have been a step. | It loads compact districts of up to 200,000 items, much as an export is ordered. That helps no file in random order. |

One call for each server was not built. The calls of one instant already share their packets.

`NewItemFilter` stays. It is how a range on disk takes any new item, packed or single, so it is no second path.

A restore goes as fast as an import. Three servers on eight cores of a busy machine restored 4 million items in 21.3 s, and imported them in 20.1 s, in one run. A loop took 2.8 µs a row, and a server wrote 1,000 bytes.

## Importing ids that exist

This was slower than in 0.4.0. On the same cores, 3 million rows a second time took 29 to 41 s in four runs, against 22.5 s in one of 0.4.0. Writing pending changes to the manifest was 9% of a server's time, so we guessed that the
window of 96,000 rows was too deep, where 0.4.0 had 40,000. With 39,000 it took 32.8 s against 33.5, so the guess was wrong, and the change of one constant was dropped.

The profiles of the two releases had the same shape, which was no help. Printing the pace each second showed the cause: it fell to its least, 1 MiB a second, every few seconds. A server tells other callers from importers by taking the rows that it has
turned away from its count of writes. But it took them off in the second in which it turned them away, and the writes ended in the next. The difference swung between -15,000 and +18,000, and anything over 20 meant callers.
`OtherCallers` now keeps the rows as writes that are still to come (c0c92910).

By itself that took 1.5 million rows from 37.2 s to 33.6, in single runs on three busy cores. 0.4.0 took 27.9 there, under a profiler, so **where processors are short it is still a fifth slower**. Compiling took 24 s of the servers' 81 against 13 of 75, since the first
import no longer warms the path of single writes. The rest is spread evenly.

`bench/measure doors`, 4 million rows into three servers on a quiet machine of 32 cores, three runs of each in turn. The code before the fix was not run there.

| | Rows a second | The whole command, s | All servers' CPU, s | One loop, s |
|---|---|---|---|---|
| New ids, 0.4.0 | 207,000; 229,000; 259,000 | 24.0; 20.7; 18.7 | 104 to 141 | 12.2 to 15.2 |
| New ids, now | 370,000; 365,000; 381,000 | 13.9; 14.5; 14.3 | 91 to 96 | 7.0 to 7.2 |
| The same file again, 0.4.0 | 211,000; 231,000; 233,000 | 21.5; 20.2; 19.8 | 141 to 169 | 13.2 to 14.7 |
| The same file again, now | 268,000; 263,000; 262,000 | 17.3; 17.4; 17.3 | 136 to 140 | 11.6 to 11.8 |

## What is left of a million a second

The same import spends 1.1 s on starting, 0.5 on the sample, 1.7 to 2.2 waiting for the layout, about 9 on the rows, and 0.9 on reading them into memory. We suspected the disk, the window, the pace and the importer's collector, and
changed each on a quiet machine of 32 cores, with switches that are in no commit. The first run of each of the first three rows came on a machine that had only just started.

| | The rows, s | The first server's loop, s |
|---|---|---|
| As it is | 10.4; 9.1; 8.6 | 8.1; 8.0; 7.5 |
| Batches of 8,000 rows, not 3,000 | 11.4; 9.5; 10.0 | 7.7; 7.5; 7.9 |
| The parallel collector in the importer, which cut its pauses from 0.4 s to 0.07 | 13.5; 8.9; 9.8 | 8.8; 7.8; 8.6 |
| No pacing. The series' time limit cut off a third run. | 8.8; 9.2 | 7.7; 7.8 |
| 64 lanes, not 32 | 9.6; 9.7; 10.5 | 8.6; 8.2; 9.0 |
| In tmpfs | 8.9; 7.9; 9.2 | 8.6; 7.5; 8.9 |
| Batches of 12,000, that collector and no pacing | 10.4; 10.7; 11.9 | 7.9; 7.5; 9.0 |
| That in tmpfs | 10.7; 7.4; 8.6 | 7.3; 6.8; 7.6 |

None is a gain, and none was kept. The loops are the limit: they take 1.8 to 2 µs a row, warming up included, where the target allows 1. Behind them wait two more limits, each just under the target: the importer's one parsing thread, since
a dry run does 970,000 rows a second, and [the shared disk](#the-roofline) at 880,000.

A loop's profile, on three busy cores with the helper threads of a large machine:

| | Share, roughly |
|---|---|
| Reading sockets, frames and messages | 13% |
| Encoding and sending to peers, and to the log | 13% |
| Applying, where the loop does it itself or helps | 13% |
| Handing entries to the helpers, and taking their rows | 6% |
| Steps: sending, proposing and answering | 12% |
| Raft's messages | 8% |
| Ticks | 10% |
| Beginning inserts | 4% |
| All else, of which no part has over 3% | 21% |

Removing any one of these gains an eighth at most, which is about the spread between runs. A million a second needs rows that never pass a loop, which is the [staged runs](#staged-runs-or-the-log), and a parser on several threads. Neither is built.

## Taking more off the loop

| Change | Share of the loop's CPU in a profile before it |
|---|---|
| The buffers of frames and log batches were dropped after each large use, and grown again by doubling. They are now kept while they are needed. | 7% |
| A ground range that is filled on the disk is applied while the loop goes on. The loop used to help and then wait. | 6%, and the waiting |
| Large batches of changed rows join the checkpoint without a copy | 2% |

They were not timed one by one. 4 million rows into three servers on 32 cores, in turns, with all other changes since 0.6.0 too. The host withheld much time from most runs, and only the second of 0f0c5967 was undisturbed.

| | Thousands of rows a second | One loop, s | Withheld in the whole run, s |
|---|---|---|---|
| 0.6.0 | 223, 236, 332 | 12.1, 11.9, 9.8 | 93, 70, 16 |
| 0f0c5967 | 247, 412, 342 | 11.4, 7.7, 9.2 | 95, 0, 37 |

That is a tenth at best, and **these runs do not prove it.** A server writes 1,000 bytes for a row, so three on one disk of 1.7 GB/s cannot pass 570,000 a second. A home's leader still waits for its own inserts.

## One slow server held back all

On [24 machines](where-the-time-goes.md) an import took ten times its limit, with nothing near full, and three servers had lost half their cores to their hosts. Importers wait for their slowest server. We guessed that
it counted as starved, which cut its rate by 30% at every tick, to the least within 0.2 s.

Three servers of two cores each imported 3 million rows, with one of them hindered. Seconds, in turns:

| One server | Before | A starved one halves its rate, and no more | And a pause counts only from 150 ms |
|---|---|---|---|
| Shares its cores with twelve busy loops, for 3 s in every 6 | 31, 50 | 33, 31 | |
| Is stopped for 25 ms in every 50 | 31 | 27 | |
| Is stopped for 60 ms in every 120 | **Over 70** | **Over 70** | 36, 36 |

**The guess was half right.** A server whose host stops it is late between its passes, and so is never taken for starved. It was the plain limit of 50 ms that cut its rate, eight times a second, though importing less could not cure that.
Without callers, the rate now falls only if the loop has itself worked for 50 ms, or is 150 ms late. With callers nothing has changed.

Which of the two held back the 24 machines is not known, and this has not run on them.

Beside 2,850 calls a second on eight cores, with helper threads, 1.5 million rows took 16.7 s, and 18.5 on 0.6.0. Query p99 was 9.2 ms against 9.8, in one run each. No call failed, and all rows were there after all servers had been killed.
