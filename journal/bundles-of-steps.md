# Bundles of steps, and what else a write costs its loop

## The problem

A write cost each server's loop far more than the 6 µs of a stand-alone model. We believed that three quarters of it lay outside Raft: the client's `Write`, the home's turns, and a call with its envelopes for each range.
The plan was to make all of that flat. We profiled first, in the busy scene's shape: three servers on 12 cores, 6 million items in 115 ranges, and searches beside the writes.

| µs of a loop for a write | 23,000 writes a second | 55,000 |
|---|---|---|
| The client's request, and the write's turn at its home | 2.5 | 1.7 |
| Of that, parsing the `Write` | 0.2 | Under 0.1 |
| Of that, cache misses on the way to its row | 0.8 | 0.7 |
| The home's entry: building it, applying it, sweeping receipts | 3.3 | 1.8 |
| Steps and their replies, with the reply to the client | 6.0 | 2.3 |
| Raft, its messages and log, the sockets, handing over to helpers, ticks | 23 | 6.4 |
| **All** | **35** | **12.2** |

So it was a third to a half, and not three quarters. The two columns differ since an entry has one or two writes in the first, and ten or more in the second. What is paid for each range counts most.

## What was built

All figures are from async-profiler, in µs a write on each server, from one window each. Other cores of the machine ran builds, so latencies here showed nothing: one build's median was 37 ms and 12 within a minute.

**One bundle of steps for each link.** Each range had its own call, with a message, a list of disks, a pass through the request's checks, and the same again for the reply. Now a round's calls share one message, and so do the answers.
Each call keeps a number of its own in the table of calls. So timeouts and closed links work as before, and an unusual answer, such as a refusal or one with hints, is simply an ordinary reply. The simulator spells a bundle out for its censors,
and no scenario had to change. Relayed and combined calls still have a message each.

We did not put the bundles into the batches between peers. They leave in the same write to the socket anyway, and in a large cluster most go to servers that share no range, for which a batch would start sightings and leases.

| Writes alone, 45,000 a second on six cores | Before | After |
|---|---|---|
| All three loops, from the kernel's counts, in two windows | 47, 43 | 39, 38 |

**Rows of homes are prefetched in waves.** The old prefetch walked a whole page's parts for one name before it began the next, in a loop whose length was itself a cache miss. `RowPrefetch` takes all names one miss further at a time,
and also across a follower's small entries.

| The same load | Before | After |
|---|---|---|
| Prefetching, when an entry is applied | 1.44 | 0.76 |
| The whole of applying at homes | 3.04 | 2.45 |
| Prefetching, when the leader takes the write | 0.55 | 0.24 |

**Receipts are swept four times in their retention,** and not sixteen. A sweep reads every receipt. It went from 0.34 to 0.15 µs, and receipts may take a quarter more memory just before one.

**A saved write is reported after an eighth of its time,** and at once if that is under 1 ms. It used to wait for the other writes of its request for half its time, and at least 1 ms. This was not measured by itself.

**A check of fields is not logged.** An add, a patch of fields and a condition on fields first ask the ground about the item. That question was a step, with a commit of its own. But it names a version, and a version never changes,
so any replica that holds it can answer with no lease. The home's log already refuses the write if that version is no longer the item.

Three servers, a gateway and the callers shared 8 cores, with 50,000 items. Each cell has one caller's median in ms, and then writes a second from many callers, in one run of 1.5 s.
Puts and moves take no check, and show the noise and the other changes.

| | 0.6.0 | With the changes above |
|---|---|---|
| Put | 1.9; 26,000 | 2.1; 28,000 |
| Patch of the position | 1.6; 30,000 | 2.3; 33,000 |
| **Patch of a field** | 2.6; 18,000 | 1.6; 38,000 |
| **Add** | 2.8; 19,000 | 1.5; 32,000 |
| **Put with a condition on a field** | 2.6; 20,000 | 1.6; 38,000 |
| **Add with a condition, by HTTP** | 3.2; 7,300 | 2.3; 14,500 |
| **Add to an item of 64 KiB** | 4.2; 1,600 | 3.2; 3,100 |
| Adds to one item | 2.3; 430 | 1.4; 540 |
| Put with a time to live | 2.4; 16,000 | 1.9; 31,000 |
| A put and its delete | 3.0; 41,000 | 4.5; 41,000 |
| Put of 64 KiB | 3.8; 1,200 | 3.4; 1,300 |
| Batches of 1,000 | 20; 72,000 | 19; 97,000 |
| Put by HTTP | 2.7; 12,000 | 2.4; 16,000 |
| Batches of 1,000 by HTTP | 21; 74,000 | 14; 130,000 |
| `GEOADD` | 2.0; 14,000 | 1.7; 18,000 |

The worst that is left is one item's adds, which take turns. A client could fold them as it does puts, but each add is promised its own change in the feed.

## What was not built, or lost

- **Flat frames between client and home.** Parsing the request, building the record from the `Write` and encoding the reply come to 2.7 of the loop's 57 µs at 12,000 writes a second, and to about 0.4 of 12 at 45,000. We estimate that a flat frame would save half of that,
  as the server must still check every length, and compute the name's hash and the cell itself. That is 2 or 3% for a second form of every field of a write.
- **A ring of slots in the place of `ItemWrite`.** At 55,000 a second the turn's own objects are about 1 µs. They are dear only because they are cold at each of three later visits, and a slot would be as cold.
- **Homes four times as large,** for fewer entries. On an idle machine, with 100 ranges for 115, the median write at 108,000 operations a second took 8.4 ms against 7.3, and at 260,000 it took 54 against 43. One run each. Not kept.

## What is left

With these changes, the streams and no pulse, on an idle machine of 32 cores, in one run of the busy scene, in which 4 calls failed at the higher rate:

| Operations a second | The loops' share of a core | A loop's µs for a write | Of that, homes and steps | Write p50, ms |
|---|---|---|---|---|
| 108,000 | 92% | 35 | About 9 | 7.3 |
| 260,000 | 60% | 9.3 | About 3.7 | 43 |

At the lower rate a round has one or two writes, and a quarter of the loop's time is the kernel's. At the higher one the loops have time to spare, so the wait is not their work. The servers then use 15 of their 18 cores, and we have not shown
whether writes wait for a core, for the searches' locks or for the disk.
With six servers on six cores, the loops waited for a core as long as they ran, and the logs' threads three times as long. Only query threads ask for a short time slice.
