# A write's waits, and the packets that turned out cheap

The aims were a write of 5 ms at the median and 15 at p99 with three busy servers, 76,000 writes a second in the mix on those, and half the CPU at thin load. **No run here met any of them.** Two waits were
removed, and one bug. The larger design was built, measured and taken out.

All real figures are from 7 cores of a 32-core virtual machine whose other cores and disk were overloaded, on G1, with writes only unless stated. They are far slower than an idle machine's, so only
neighbouring rows compare. Throw-away switches took turns of 1 s within one run, and each cell is the median second. CPU is in µs a write, for all servers' loops and log threads.

## Three servers

A million items in ranges of 17,000, which gives as many ranges as 6 million do. 15,000 writes a second, 6 s a row.

| Change | CPU | p50 / p99, ms | Log batches a write |
|---|---|---|---|
| None | 170 | 8.8 / 40 | 0.23 |
| (a) A finished sync joins the round that is about to begin | 170 | 10.1 / 42 | 0.23 |
| (b) A round hands its entries to the disk before it applies others | 166 | 9.7 / 41 | 0.23 |
| (c) Saved writes are reported ahead of their request's slowest | 164 | 9.3 / 35 | 0.23 |
| All three | 166 | 8.6 / 31 | 0.23 |
| **Those, and the ground does not wait for a pulse** | 185 | 6.9 / 31 | 0.60 |
| Those, and a pulse of 0.5 ms | 189 | 6.5 / 34 | 0.58 |
| Those, and no pulse | 194 | 7.3 / 28 | 0.92 |
| Those, and threads apply from 1.5 KB each, not 24 | 198 | 8.4 / 28 | 0.24 |

We expected most from ending [the pulse](pulse.md), since its two waits are 1.8 ms. That is all that it gave: the loops were three quarters busy, and each hop waits for a round. Dropping only the ground's wait gains as
much for the least CPU. A server does so if it has four cores or more and its entries take under three periods. That bound was not tuned. At 76,000 writes a second these loops were saturated, and no period from 2 to 8 ms helped.

(a) and (b) should each have saved a round for each sync, and showed nothing. They are in 7687dc1e.

The price shows in the peak mix, here at 30,000 operations a second for 20 s a row. CPU is of the loops, the disk's threads and the query threads, for each operation.

| | CPU | Write p50 / p99, ms | Query p50 / p99, ms |
|---|---|---|---|
| As it was | 105 | 12.2 / 41 | 1.8 / 30 |
| The ground does not wait | 109 | 11.3 / 39 | 1.9 / 45 |
| And (c) | 111 | 10.7 / 38 | 1.8 / 44 |

These servers had 2.3 cores each, and our first rule took anything over two for enough. Queries come first, so it is now four. **That queries lose nothing there is an expectation, and was not measured.**

## Answering a write before its request ends

This gains nothing certain above, where a request has few writes. It matters when a client gathers writes for a slow server, or one range is stuck.
`sim/simulate surge 1 12 3600 100 5 slow`, as p99 in ms away from the crowd:

| A saved write is reported | Queries | Writes |
|---|---|---|
| With its request | 15.2 | 211 |
| Within 1 ms; and the pulse starts only at twice the overlaps | 23.3 | 211 |
| **After half as long again as it has taken, from 1 to 50 ms** | 15.6 | 168 |

The two changes of the middle row were not separated. Both add packets, which there are the limit. The final reply repeats every result, so a relay or a lost report needs no rule of its own.

## Thin load

Nine servers with 200 writes a second each, 20 s a row. A write also has two messages with its client and two for its step.

| | CPU | p50 / p99, ms | Batches between replicas | Log batches |
|---|---|---|---|---|
| As it was | 1,841 | 6.1 / 18 | 12.1 | 4.5 |
| No pulse | 1,865 | 4.9 / 15 | 12.6 | 5.1 |
| Thrifty commits | 1,615 | 5.3 / 16 | 7.3 | 3.4 |
| Both | 1,651 | 4.2 / 16 | 7.8 | 3.7 |

Thrifty commits are 16ed6638. Each ground follower tells the other when it has synced. The two are a majority and all three have the entry, so they need no offer, no notice and no sync of the leader. A home relies on one
follower. The third replica of each logs with its next sync. In a shorter run on seven servers, the homes' half saved 1.0 batches of 11.5 and the ground's 2.6. Having every leader sync before it sends saved as many batches, and 9% of the CPU.

**We had taken packets and syncs for most of the cost. Two fifths of the batches and a quarter of the syncs were an eighth of it.** In a profile of the loop, system calls were 27%, Protocol Buffers 16% and applying 10%, and no Java method had 1% by itself.
We take the rest for cold caches; this machine has no counters to show it.

So they were taken out:

- An eighth of a write is about 8% of an operation of the mix, by calculation.
- Where packets are dear, leaders already sync first. In the surge above, queries' p99 went from 15.6 to 15.0 ms and the network was as busy.
- A write waits for the slower of two given disks. One that stalled cost the next write 127 to 326 ms in the simulator, before its ranges fell back.
- In one outage scenario a whole zone then waited to be confirmed. That did not recur after the fix below, and we did not find its cause.

### A write waited for the slowest disk

The tests of that fallback failed with thrifty commits off, too. Behind [the pair gate](bugs/a-seen-write-vanishes.md), a follower told the leader of its commit only if the other follower's word came last. If the leader's
offer came last, the leader waited for the third disk, or for a heartbeat: up to 198 ms beside a stalled disk. b61f510d ends that. The rows above were measured before it.

## What is left

The loop of one of three servers at 21,600 writes a second, beside searches:

| Part | Share, % |
|---|---|
| Applying: the ground; homes | 24; 10 |
| Protocol Buffers: frames; commands and the log | 8; 7 |
| System calls | 12 |
| Streams that gather a step's homes and disks | 4.4, and 1.8 after 52396dc2 |
| Ticks | 4 |
| Raft, leases, routing and the rest | about 30 |

An entry's command already stays bytes from the leader to the log. Flat batches could save a part of the 8%, and sockets on another thread a part of the 12% for two more hand-overs a hop. Neither was built. A factor of two needs
fewer commits ([one entry for a move](anchors.md)), or ranges that apply beside the loop without its waiting for them.

## Against 0.4.0, in turns

Unlike the figures above, these are of whole builds in the peak mix, on 32 idle cores. [The earlier figures](earlier-figures.md#the-main-job) have the method and every run. No call failed in either table, and no answer was wrong. Three servers:

| One run each, at 108,000 a second | Query p50 / p99, ms | Write p50 / p99, ms | Server µs | Client µs |
|---|---|---|---|---|
| 0.4.0 | 1.59 / 6.43 | 30 / 93 | 75 | 30 |
| e62c8004 | 0.40 / 2.24 | **52 / 118** | **115** | **56** |
| The same, with the ground always waiting for its pulse | 0.37 / 1.71 | 46 / 102 | 112 | 56 |

**Writes are slower and CPU is higher than in 0.4.0 at this load.** The causes were [found later](background-apply.md), and the skipping of the pulse was then removed. **Skipping the ground's pulse shows no gain on 32 cores**: the run that waited was a little better for writes and for queries, against our expectation.

Three alternating runs with a5ffa74f gave no ratio, since the host withheld 416 to 1,130 s in all but the new build's last. At 108,000, write p50 was 2,605, 92 and 60 ms for 0.4.0, and 561, 643 and 47 for the new build.
That last run had 160 / 346 ms at 180,000, and 778 / 3,064 at 240,000, where the disturbed 0.4.0 just before it had 143 / 537 and 236 / 672.

| 24 servers at 22,800 a second, three alternating runs | Write p50, ms | p99 | p99.9 | Server µs an operation |
|---|---|---|---|---|
| 0.4.0; the host withheld 92 s in the first | 11.3, 9.0, 7.3 | 28.2, 16.6, 14.3 | 61, 23, 20 | 635, 646, 614 |
| e62c8004 | 7.4, 6.6, 5.9 | 17.9, 19.7, 19.5 | 30, 27, 29 | 717, 709, 712 |

At thin load the median is shorter, the tail is longer in both quiet pairs, and the CPU that was to halve rose by 12%.
