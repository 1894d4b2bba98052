# One wait for a batch, and what a write still costs

The aims were half the CPU and half the wait of 40a14a3 at thin load, 25 µs a move at full load, and a median of 15 ms over 2 ms round trips. **Only the last was met**, in the simulator.

Real figures are from an otherwise idle virtual machine of 32 cores, whose servers share one disk. CPU is in µs for each write, over all servers, by thread, and leaves out the compiler.

## Four timers in series

A write waited for [the pulse](pulse.md), for [the pace](packets.md) of each of its eight rounds, and for two timers in the log. On 40a14a3, throw-away switches took turns of 2 s within one run. Each cell is CPU and then
the median of six seconds' medians, in ms.

| | 24 servers, 4,800 writes a second | 3 servers, 40,000 moves |
|---|---|---|
| As it was | 1,786: 5.6 | 76: 8.5 |
| **The pulse alone** | 1,794: 6.9 | 78: 8.0 |
| And one commit protocol: the leader syncs, then sends; a home's second follower is fed lazily | 1,493: 7.1 | 88 (17 of it a merge of runs): 9.8 |
| And the ground's second follower applies before it syncs | 1,458: 6.5 | 74: 10.0 |
| Only homes sync first | 1,635: 5.6 | 85: 8.5 |
| No early commit, send before syncing, both second followers lazy | 1,509: 4.9 | |
| Sync first, and no pulse | 1,526: 6.8 | 90: 9.2 |
| Sync first, and a pulse of 4 ms | | 66: 13.4 |

In the simulator, 24 servers with 1 ms each way and 40 µs a message, 600 writes a second each:

| | Median, ms | p99, ms | Messages a write |
|---|---|---|---|
| 40a14a3 | 25.6 | 32.0 | 6.14 |
| No wait at all | 12.4 | 15.0 | 8.41 |
| **The pulse alone, 2 ms** | 13.7 | 17.0 | 7.17 |
| The pulse alone, 4 ms | 15.7 | 20.1 | 6.17 |

We had thought that packets could be saved only at every round. A pulse of 4 ms saves as many for a quarter of the added wait, so `Pacer` and the log's timers are gone. The price:

- The thin median rose by 1.3 ms above, and by 0.7 in a run on a busy machine. We suspect the log's 0.2 ms of gathering, and did not separate it.
- Where a message costs 130 µs (`sim/simulate surge 1 60 8000 300 5`), calm servers are 63% busy for 50%, and 92% for 72% under the crowd. Calm write p99 fell from 92 to 21 ms, searches' stayed, and no call failed.

### Two commit protocols stay

Every single protocol in the table saves a sixth of the thin CPU by relying on one follower, and so is as slow as that follower's disk. Syncing first also puts four syncs in series where there were two. The quickest row is unsafe as it stands: a
leader's disk could go back by one sync unnoticed. Sending first everywhere needs twice the messages between replicas. So a leader still syncs first only where a round trip takes longer than a sync.

## Thin load

A write wakes loops 11 times, at about 110 µs each. The profile is flat: 40% in the kernel, and no Java method over 2%. We take it for cold caches. Two commits at the bare floor of 540 µs are already more than half of today's cost, so
only fewer commits can halve it.

| One write and sync, 1 ms apart, two runs | CPU, µs | Sleeps |
|---|---|---|
| Buffered, `fdatasync` | 125, 130 | 2.3 |
| `O_DIRECT` and `O_DSYNC`, 4 KiB | 133, 105 | 2.3 |

So direct I/O was not built. Nor was io_uring: this disk has no forced writes, so we expect a kernel thread to wait in place of ours. A quiet home's entry for "done" stays too, since a home with one write a second never logs it.

## Full load

Three servers, 2 million items, moves only, one run each. The loops are saturated at 80,000 a second, so their CPU is the same in every row, and a saving shows as a shorter queue.

| Commit | | 80,000: loops, all | p50 / p99, ms | 40,000: loops, all | p50 / p99, ms |
|---|---|---|---|---|---|
| 40a14a3 | | 35, 51 | 110 / 438 | 67, 82 | 10.9 / 26 |
| 4b10575 | Other work | 37, 51 | 98 / 330 | 67, 90 | 11.8 / 27 |
| 9eaecf8 | Receipts hashed, rows fetched ahead, pending changes by version, notes by bucket | 36, 49 | 54 / 162 | 67, 87 | 11.8 / 33 |
| fb0c3c7 | Admission, query threads, other work | 36, 51 | 68 / 222 | 67, 89 | 12.3 / 31 |
| a02a47e | The pulse alone | 36, 53 | 68 / 232 | 67, 89 | 10.6 / 29 |
| 6acecb5 | Applying on four threads | 34, 58 | 87 / 307 | 66, 101 | 9.9 / 25 |

The changes of 9eaecf8 were timed together. In profiles, receipts and rows went from 9% of the loop to 7, pending changes from 5 to 2, and the search of notes from 3.5 to 1.5.

What is left of the loops at saturation: applying on the ground 33%, at home 13%, sockets 11%, parsing and writing messages about 10%. Applying alone is 17 µs, and checkpoints and merges 10 more, so 25 µs is out of reach of the write path. Keeping a batch as
its bytes could save a part of that 10%, and was not built.

### Applying on several threads, and a wrong conclusion

6acecb5 has up to three threads apply different ranges' entries while the loop takes part and waits. It cost 8 to 10 µs more a write and shortened no queue, so 852bef2 took it out. That was wrong: the loop still
cut its rounds into slices of 0.3 ms, for searches that had moved to other threads. At 80,000 moves a second, with switches taking turns in one run, four seconds each:

| Slices | Threads that apply | CPU | p50 / p99, ms |
|---|---|---|---|
| 0.3 ms | 1 | 50 | 42 / 141 |
| 2 ms | 1 | 52 | 22 / 71 |
| 20 ms | 1 | 49 | 23 / 66 |
| 20 ms, and a pulse of 4 ms | 1 | 47 | 16 / 41 |
| **20 ms** | **4** | 63 | 9.9 / 27 |

So the threads are back, for a quarter more CPU, and slices are long where searches have threads of their own. Neither has been measured beside searches.

## The mix on 24 servers

950 operations a second each, one run of each. The second is db062fb or just after, with one thread applying and short slices.

| | CPU for an operation | Write p50 / p99, ms | Query p99, ms |
|---|---|---|---|
| 40a14a3, while the host took some CPU | 491 | 5.1 / 22 | 6.9 |
| Now | 496 | 4.4 / 11 | 3.2 |

## A shorter wait for a dead server

Three servers, 1,000 operations a second; two were frozen in turn and the third killed. Then six servers shared one core with 40 busy loops for 35 s. One run each.

| `lease.ms`, election ticks | Longest write, ms | Longest query, ms | Starved: elections, readers dropped, failed calls |
|---|---|---|---|
| **2000, 10** | 2,245 to 2,261 | 28 | 0, 2, 251 |
| 1200, 10 | 1,343 to 1,409 | 240 | |
| 1200, 6 | 1,319 to 1,368 | 28 | 0, 18, 286 |

The last row meets the aim of 1.5 s, but dropped nine times the readers when starved. [Another way](failing-servers.md) became the default.

## The size of an entry

At 50,000 moves a second a pulse of 2 ms has 100 writes for some 50 ranges. Each entry costs up to ten messages and their turns, however small. A profile on a busy machine gave 88 µs a move:

| Part | µs | Its floor |
|---|---|---|
| Applying on three replicas, with parsing | 31 | 17 on one thread, with large entries |
| Waking the threads that apply, and waiting | 6 | 0 |
| Sockets and waits of the loop | 7 | Falls with the number of rounds |
| The rest of the loop: messages, Raft, turns | 23 | No part is over 3 |
| The log's thread | 9 | 2 at full load |
| Checkpoints and merges | 10 | Set by the space that dead rows may take |

Applying and checkpoints alone pass 25 µs. All parsing and writing of messages is about 8, so keeping a batch as its bytes was again not built.

Switches took turns of 2 s on an idle machine, with three servers of six cores and 2 million items. Each cell is the median of three runs: the µs an operation of the loop, its helpers and the log, and write p99 in ms.

| Pulse | A thread for each | 45,000 moves | 90,000 moves | The mix at 180,000 |
|---|---|---|---|---|
| 2 ms | 6 KiB, as it was | 69.8: 19 | 44.2: 48 | 17.4: 41 |
| 4 ms | 6 KiB | 63.0: 25 | 41.6: 44 | 15.4: 45 |
| 8 ms | 6 KiB | 54.1: 33 | 37.4: 126 | 12.9: 47 |
| 4 ms | **24 KiB** | 55.2: 29 | 38.7: 50 | 13.9: 45 |
| 4 ms | No threads | 54.9: 27 | 32.0: 277 | 13.5: 53 |
| 4 ms, and no early commit | 6 KiB | 64.3: 24 | 43.3: 49 | 15.2: 44 |

At half load the threads cost 13 µs to spare the loop 5, so they now start at 24 KiB. A longer pulse costs 6 ms of p99 at half load and nothing at full load. The loop is over 80% busy at both, so that cannot
choose the period; the time that entries take does. The rule as shipped was not timed by itself.

No switch moves the mix's p99. Each server's collector stops it for 5 to 13 ms every 0.7 s, and a write needs all three.

## Syncing on the loop

Nine servers at 950 operations a second each, on a busy machine, with switches in turn. CPU for an operation, and write p99:

| | µs | ms |
|---|---|---|
| As shipped | 554 | 18 |
| A pulse of 4 ms | 559 | 17 |
| Leaders sync before they send | 518 | 23 |
| The loop syncs the log itself | 478 | 19 |
| Both of the last two | 464 | 25 |

The loop's own sync saves two wake-ups for each, and 14%. We left it out: a slow disk would stop heartbeats and leases, and on one or two cores searches too. Even both together are far from half.

## One core

Beside the release on a busy machine, three servers told that they have one core cost 8% more for the mix, in each of three windows. In 12 s of profiles the 7% between them was: merges of runs 2.5, the loop 2.2
(half of it in sends), the compiler 1.5, checkpoints 0.6. We found no single cause to remove.

## The stadium's notes

With 32,000 moves a second into one cell, and then onto a point in it, 285,000 calls failed on a busy machine, and the loops stood still for 1.5 s in `Notes.splitOff`. The crowd's pieces had merged after 20 s, with the notes that
last 30, and each merge starts that time again. A split into sixteen then copied all remaining notes for each part. A split now sorts them in one pass, and ground with over 4 MiB of notes does not merge. The two were timed together: no call
failed in the measured time of six crowds on an idle machine.
