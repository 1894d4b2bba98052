# The cost and the tail of a write

The targets are a p99 of 15 ms at half capacity, and 12,000 operations of the peak mix for each core. We began at 34 ms, with 89 µs a
move at 35,000 a second.

## Where the time goes

We expected protobuf, and the pending changes that each checkpoint writes again. The profile at 15,000 moves a second is flat:

| Share of a server's CPU | |
|---|---|
| Sending, receiving and waking | 25% |
| Applying entries, mostly cache misses in the two tables | 21% |
| Parsing and writing messages and entries | 9% |
| The log's thread | 8% |
| Checkpoints and merges of runs | 5% |
| Raft, leases, routing and the rest, with no method above 1.5% | 32% |

At such rates nearly every step is an entry of its own, because a millisecond's writes are spread over dozens of ranges. So the cost
of a move falls with the load, and hardly with the pace.

## Pace and syncs

[The pulse](pulse.md) has since replaced the least pace and the spacing of syncs that this section chose.

Three servers on 6 cores of a 32-core virtual machine, 2 million items, at a2efd9f. Both constants were switched every 6 s within
one run, so each cell is one window. CPU in µs, then write p50 / p99 in ms.

| Least pace, µs | Between syncs, ms | Mix, 24,000/s | Mix, 36,000/s | Moves, 35,000/s | The same with no disk (tmpfs) |
|---|---|---|---|---|---|
| 0 | 2 | 109: 5.9 / 11.1 | 85: 9.1 / 24 | 87: 8.8 / 25 | 82: 6.8 / 17 |
| 250 | 0 | 129: 3.6 / 10.2 | 96: 7.8 / 22 | 101: 9.3 / 35 | 90: 6.1 / 24 |
| 250 | 1 | 110: 4.4 / 10.4 | 85: 6.8 / 20 | 96: 14 / 147 | 88: 6.4 / 16 |
| 250 | 2 | 103: 5.6 / 10.6 | 88: 9.7 / 27 | 85: 8.8 / 21 | 89: 6.9 / 17 |
| 500 | 1 | 105: 5.6 / 10.6 | 93: 7.9 / 40 | 99: 10 / 42 | 103: 7.3 / 38 |
| 500 | 2 | 94: 6.8 / 12.3 | 83: 9.2 / 25 | 85: 11 / 37 | 82: 9.5 / 22 |
| 1,000 | 2 | 89: 9.9 / 17.3 | 77: 11 / 21 | 82: 28 / 297 | 76: 12 / 27 |

The host took 10 to 15 s of CPU from the two middle runs, and next to none from the others. We suspected the 2 ms between syncs of the
tail. It costs 2 ms at the median and nothing at p99, and saves a fifth of the mix's CPU, so it stays for such loads. The pace is 400 µs, between the
two best rows. No setting gives the 83 µs of the second target at 24,000 a second.

The old rule spaced syncs only after a group of three batches. With rounds 500 µs apart, groups stayed below that and a server synced
1,400 times a second. Now any overlap counts, and it syncs 460 times.

Fixed spacing is wasteful the other way once rounds and groups are full. So 2,000 bytes of log now pay for a round, which then waits only for
the round trip, and 10,000 bytes pay for a sync, down to 0.7 ms. The peak mix logs too little for either. A ground leader also tells its followers
when it has synced, so that they commit by their own sync: eight turns of a loop for a write, rather than ten.

These were switched every 370 ms within one run, in all processes by their common clock. Median write in ms, one run a row:

| Moves a second | Before | Less spacing | And followers commit |
|---|---|---|---|
| 35,000 on tmpfs; rounds 150 µs apart, syncs unspaced | 5.5 | 2.7 | 2.4 |
| 35,000 on a disk; rounds 150 µs apart, syncs 1 ms | 8.5 | | 4.9 |
| 28,000 on tmpfs, as shipped, twice, with the host taking CPU | 17.4, 15.1 | | 12.7, 10.4 |
| 35,000 on a disk, as shipped, with the loops 90% busy | 14.5 | 13.8 | 14.1 |

The loops were 2 to 15 points busier for it. With syncs 2 ms apart, committing by their own sync gained nothing, since it waits for the slower follower's.

## The tail

Throw-away tracing stamped each sampled write at the client, the home and the ground, and logged every long task, entry, sync and
pause. Three servers on 6 cores, 2 million items, 35,000 moves a second. The loops are then 75 to 90% busy, so this is well over half of
their capacity, and a stall takes as long again to drain.

| Cause | How it showed | Done |
|---|---|---|
| First touch of heap pages | Dozens of single entries took 5-8 ms each, for a second, on one server; p99 in such seconds was 100-130 ms. G1 was growing eden by up to 2 GB, and this hypervisor takes free pages back. With the heap touched beforehand they vanished, and p99 fell from 72 to 31 ms. | The young generation is at most a tenth of the heap. |
| Merges of runs | All three servers rewrite their whole store at the same moment. For those 1-2 s the median write rose by half or more, on tmpfs too. | A merge works a fifth of the time while it stays ahead (`MergePace`). |
| Syncs behind a run's | On a disk, over half of the writes above 15 ms overlapped a sync of over 2 ms. | Runs sync every 1 MB: p99 30-32 ms in three slices of one run, against 32-74 at 4 MB and 38-70 at 256 KB. |
| Young collections | 4-7 ms, once or twice a second on each server, half copying and half scanning cards. | Nothing more. Pages of notes and rows awaiting a checkpoint already reuse their arrays, which halved the pauses. |
| Merges of ranges | See below. | |
| `GroundPace`, `Bursts` | They act only once a call is 50 or 150 ms late, so they start no stall. We did not run without them. | |

| Tried | Result |
|---|---|
| No uncommon traps (`PerMethodTrapLimit=0`), as each first merge or new client deoptimizes dozens of methods | The code is slower throughout: p50 13-17 ms against 8-11, in three runs of three. |
| Generational Shenandoah | No pauses, but p99 24 ms against G1's 18, and 5% more CPU. With `MaxNewSize=256m` and no traps, it stalled for seconds. |
| Four threads for collections; tenuring after one | No difference that we could see. |
| Fetching a step's path through the tree ahead | A step still took 5.8 µs of 6.4, so the descent is not its cost. |
| Fetching a home's row and receipts ahead | 0.45 µs of 3.3, which is 2% of a loop. Not kept. |
| Rounds without slices | The median was 0.6 and 1.7 ms lower, but queries need them. |

What is left is the loop's own work, about 25 µs for each move on each server. Half is applying, at 1.3 steps and 2.4 writes an entry.

## Deleting runs

With the pulse, we traced every write over 13 ms against syncs, pauses and the disk's other work. In a window of 15 s with a merge of all
runs, over half of the 15,080 slow writes fell in three spells of about 150 ms. Each began as a server deleted the merge's inputs, which took 30 to
45 ms a large file, while syncs on all three servers took 7 to 20 ms. The file system discards what it frees, and the servers share its device.

| A file of 250 MB is cut by | It takes, ms | Second longest sync beside it, ms |
|---|---|---|
| 1 MB at a time | 379, 492 | 1.0, 3.3 |
| **4 MB** | 309, 244 | 1.2, 1.1 |
| 16 MB | 120, 123 | 2.3, 2.4 |

So a run loses its name at once, and its space 4 MB at a time (`DeletedFile`). The same window then had 412 slow writes, and p99 fell from 24.7 to 11.0 ms; that is one run of
each. The worst spell in the next window was syncs of 26 ms on all three servers while none was merging, which we put down to other users of the disk.

We tried again to fetch a home's rows and receipts ahead, now that an entry has about a dozen writes. It saved 0.5 µs of 2.3, which is still 2% of a
move. Not kept.

## Writes refused beside a slowed server

On a slow machine, at f133400, one run of `bench/measure faults` failed 165 writes while a server was stopped for 30 ms of every 40. Their kind was not recorded. With the pulse,
12 tries did not bring it back, at 36,000 to 48,000 operations a second, on as few as two cores, or with up to five busy loops on the slowed server's.
**The cause is not known.** We suspect the rule that refuses writes while a server's reads are behind: a refused read tries another replica, and a write cannot.

## Merges

After each run the benchmark undoes its writes, in a burst of about two seconds. Each burst split some ten ranges, whose pieces merged 20 s later, inside
the next run's window: p99 rose from 50 to 180-310 ms for three seconds. 29f7b0d hid that on three servers, by waiting 5 s before any split by load.

| A merge cost | Now |
|---|---|
| Every server sorted and copied 30 s of notes on its loop, and wrote them again. | The absorbed notes stay at their key as a series of their own, until they are forgotten. |
| The frozen range refused steps, and each home then rested for 25 ms and searched for a leader. | It keeps them until the merge, and then names the merged range (`Freeze`). |
| A checkpoint on every server, 17-40 ms, during which the right half's writes wait | The same. Without it, a restarted server would have to commit the freeze by itself before it could replay the merge. |
| Looking for names that both halves hold | The same: applying a merge takes about 3 ms, and 25 ms the first time in a process. |

So merges are still felt. With splits forced, 24 to 36 merges under 28,000 to 35,000 moves a second gave two or three seconds with a p99 of 60 to 190 ms.
Avoiding needless ones matters more.

## Needless splits

The demo split ten ranges, most of them 16 ways, just after its restart. Homes repeat the changes that they had not yet logged as done, all at once, and that
one gust passed for lasting load in two ways. An idle range skips ticks, so its last cool moment was already half a second old. And a smoothed rate stays
above the limit for seconds. Now the half second starts at the first hot tick, and writes must still be coming at its end. The demo made 4 and 14 such
splits in two runs, where it made about 140.

A burst on all of a server's ground leaves pieces nowhere to go, so it must last 5 s, on any number of servers. Our first test for that was density alone.
It put off the demo's first split at the stadium from 2 s to 5 s, since a big city is dense too. Now at least three of the other ranges that the server leads, and half of them,
must be warm as well. In `sim/simulate surge SEED 36 5000 300 5`, seeds 1 to 4, the first split came in the same second as before, and no call failed.
With the first test, seed 1 failed 191 writes while a zone was cut off.

## Inserts

Applying an insert to ground that is out of the cache took 2.8 µs. Walking down to the blocks of 16 steps together (`Descent`) made it
2.5; 32 together was no better. Most of the rest is copying inside the block.

## Packets

Counted in the simulator on 24 servers, a write among others is 2 messages with its client, 2 for its step, and 10.5 batches of
replication, or 6.2 where round trips are dear. Two extras were the home's:

- A home logged finished changes on every tick. They now ride on its next write, and get an entry of their own only after a quiet second.
- A home that has not heard from a range's server for 2 s asks first, which is 2 more. At 400 servers and 200 writes a second each,
  that comes to about a third of the writes, by calculation. It stays: it is what refuses writes within 5 s of a lost majority.

## Not built

- **Sending the step while the home's entry is in flight.** If that entry is then lost, the ground holds an item that no home knows of,
  and a query may have returned it.
- **Direct I/O for the log.** By [storage.md](storage.md) it would save a third of a sync's CPU, which is 2% of a server's.

A leader already replicates while it syncs.
