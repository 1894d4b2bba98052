# A query's latency: ending the convoys

## The problem

A search took 30 µs, and its caller waited 1.9 ms. No metric said where, so the [stages](../docs/monitoring.md#stages-of-a-call) were timed first.

Unless a table says otherwise, its rows are single runs of 7 or 8 s on one cluster, on a virtual machine with 32 idle AMD EPYC cores. `busy` and `thin` are the scenes of `bench/measure`, at
108,000 and 22,800 operations a second. Each row has a new client, warmed for 11 to 14 s. Two like runs differ by 15% at p99. CPU is in µs an operation, and stages are means in µs.

| Before any change | p50 / p99, ms | The bench's lag | Client's queue | Round trip | Of that: server's queue, search, encoding | Witness |
|---|---|---|---|---|---|---|
| `busy` | 1.90 / 7.5 | 99 | 454 | 1,324 | 377, 30, 13 | 266 |
| With the servers on ZGC | 1.87 / 6.6 | 93 | 480 | 1,261 | 348, 31, 13 | 237 |
| And the client too | 1.76 / 5.1 | 71 | 441 | 1,169 | 336, 30, 12 | 221 |
| Servers on ZGC, and none of the 0.1% of large searches | 1.67 / 5.0 | 74 | 375 | 1,127 | 317, 27, 10 | 200 |
| `thin` | 1.90 / 7.0 | 104 | 471 | 1,126 | 44, 57, 22 | 374 |
| `thin` from four clients | 0.61 / 5.3 | 139 | 104 | 544 | 16, 70, 29 | 127 |

The client [filled one thread](client-threads.md) until it lagged by 0.5 ms. That thread was never idle, so each read waited for a pass to start, for its batch at the server, and for a pass to be parsed. Its
witness's reply waited behind all those. In `thin` the servers were nearly idle, and the whole median was the client's.

## What was tried

Commit 22103b07 has each of these behind a system property. The first row of each scene has them all, with at most 4 reads on a thread, and the others change one thing. The servers of `busy` ran ZGC.

| `busy` | p50 / p99, ms | Server, client CPU | Verdict |
|---|---|---|---|
| All | 0.68 / 3.0 | 98, 58 | |
| Threads filled as before | 2.72 / 10.1 | 86, 36 | Spreading is nearly all of the gain. See below for why this is worse than before. |
| That, and whole replies merged like any other | 2.78 / 10.3 | 84, 38 | |
| At most 8; 2 reads on a thread | 0.72 / 3.6; 0.67 / 2.9 | 92, 54; 96, 59 | 2 |
| 3 reads of a batch to one server, not 32 | 0.60 / 3.2 | 103, 58 | Kept, as 4. The server's queue fell from 191 to 81 µs. |
| The client writes only at the end of a pass, or after 1 ms | 0.70 / 4.5 | 97, 58 | Early writes kept |
| Reads also go to a thread that is reading a large answer | 0.71 / 3.5 | 97, 58 | They avoid it |
| A thread waits 150 µs between batches | 0.88 / 4.3 | 97, 58 | No. I expected it to save wake-ups, but the timer's take their place. |
| The client on ZGC | 0.68 / 2.8 | 97, 61 | Within the noise, and not a library's to choose |

| `thin` | p50 / p99, ms | Client CPU | Verdict |
|---|---|---|---|
| All | 0.68 / 4.1 | 126 | |
| Threads filled as before | 1.77 / 5.2 | 95 | |
| At most 8; 2 reads on a thread | 0.73 / 4.2; 0.47 / 3.7 | 109; 152 | 2 |
| A second witness after 2 ms, not 0.4 | 0.58 / 4.0 | 113 | No gain in calm. Kept for a witness that pauses, where `WitnessTest` shows it. |
| Hedging from 0.7 ms, not 2 | 0.63 / 5.7 | 125 | No |

**A mistake in those runs.** To make two searchers witness each other, a chosen witness counted as a server that already had a read in the pass. It then tied with the real one, and ties went to the first voter whatever its
load. The servers' queue of 1.7 ms with filled threads, against 0.35 before, gave it away. Every row of both tables has that bias.

## The design

- **Spread, then gather** (`ClientLoops`). A read joins a batch that is about to start, or else takes the first thread with under two in flight, or else the least busy. A batch may be two larger than what its thread has in flight. So no
  rule needs to know the rate or the idle cores: when threads fall behind, their batches grow. Threads that take writes come last.
- **Threads start reluctantly.** Each has links to every server, and with 400 servers a rule of "two in flight" would open thousands at any burst. So it takes a steady overflow, or the old backlog.
- **Early writes** (`PassLoop`). On a client or a query thread, a frame waits 50 µs for the end of its pass. That doubles with each early write until the loop has caught up, so a saturated loop writes as seldom as before. The servers' half was not timed by itself.
- **Witnesses.** A batch of over four goes to a second server, and each of the two is pinged for the other, in the same write as its reads. An answer to a later ping confirms earlier reads too.
- **Whole replies.** A server that met no gap says so. The client then makes no covering and ranks nothing. This saved 2 µs, but part of it has only moved: distances are now measured by whoever reads the answer, and the bench reads only the answers that it checks.
- **A reply's array is made at its full size,** where it used to grow fourfold with a copy each time. Not timed by itself.
- **A timer that no read needs is cancelled.** At 300 queries a second on two shared cores, the client's thread slept 1.64 times a query in place of 1.80. At 3,000 it made no difference. Both are above the 1.55 of before these changes.

### Why a search's reply does not testify

That was the plan, and would save two pings in a batch. With early writes it is wrong. Read A leaves and is answered; a write is acknowledged to another thread, which makes read B; B joins the same pass, and goes to a server whose
clock has stood still. A's reply is older than the write, and would confirm B. Testimony must be asked for after the read was made, and the last read of a pass has no such request but the ping. A ping is also answered
on arrival, ahead of any search, and servers of 0.4.0 understand it. The mutation `earlier-witness` guards the rule.

## Result

At 042f67d1, which also has a faster search and ZGC on the servers. One run each, of 15 s.

| | p50 / p99, ms | Aim |
|---|---|---|
| `thin` | 0.50 / 3.2, at 143 µs in the client | p99 of 2.5: **missed**. Without large searches it was no better. |
| `busy`, with a server killed about two thirds of the way through | 0.45 / 4.0, and no call failed. The median second's p99 was 2.9, and the worst 12. | 0.5 / 3 in calm |
| `busy` at 200,000 to 360,000 | Overloaded, with reads waiting 14 to 15 ms in the servers' queues | 360,000 within 10 ms: **missed** |

The host withheld the processors for 1,013 s during those five minutes of `busy`, against 5 s in a quiet run. Three earlier phases at 108,000 had medians of 2 to 3 ms and a p99 of 76 ms or more, and in two of them
calls failed (22,295 and 461). We put that down to the host, but did not repeat them. So the calm figure and the highest rate are not established here.

At 280,000, a client held to six threads took 27 µs and paused for 76 ms in all, against 36 µs and 479 ms with ten, though more of its calls failed. Each thread may have 1,024 reads at the servers. A bound for the whole client is the next thing to try.

A freeze of 6 s and then a kill, at 24,000 a second on 10 cores of a busy shared machine, one run each: the whole run's p99 was 23 ms before and 8.0 after, and the worst second's 110 and 26. No call failed. The calm seconds differed by a
like factor, so this shows no gain that is particular to failures. The worst second is still four to five times the median one.

## The price

At moderate load a read has more wake-ups and system calls to itself. That is 36 to 58 µs in the client and 86 to 98 on the servers in `busy`, and 95 to 152 in the client in `thin`. We pay it, since those cores were idle and the
query's tail is the number that counts. A program that would rather have the cores lowers `threads`.

At saturation there is no price. On 10 cores of a busy shared machine, whose figures mislead, both clients were offered 70,000 a second by turns against the same servers. The old took 22.6 and 25.7 µs, and 171,526 and 68,104 calls failed.
The new took 23.3 and 23.8, and 25,869 and none failed.

## What is left of the client's CPU

The aim was 18 µs at saturation, and it is **missed**. A profile at 22 µs on that machine, where the floor without any logic is about 9:

| | Share |
|---|---|
| The bench's generator and sampler, half of it sleeping and waking | 17% |
| The kernel, receiving and sending | 14% |
| Starting a read: routing, encoding, its timer | 14% |
| Taking a reply: witness, packs, completing the future | 15% |
| The reply's array, copy and checksum; parsing | 7%; 4% |
| Ruling out repeats: in a reply of several ranges; in a large answer | 5%; 5% |
| The compiler and the collector | 7% |

Nothing there is large. A range does not learn when the departure that pairs with an arrival is done, so the server could rule out repeats only by the same hashing.

The client allocated about 28 KB an operation, of which 15 are the answer's own bytes. Those stay, because an `Answer` has no `close` and may be kept for good. Pooled buffers would need such a call, with wrong items as the
penalty for misuse. Not built. The bench's collector pauses for 5 ms about every 2 s, which is 0.25% of the time.

## Against 0.4.0, in turns

Whole builds on 32 cores, so other changes share in these figures. [The earlier figures](earlier-figures.md#the-main-job) have the method and every run. No call failed in either table, and no answer was wrong.

| `thin`, three alternating runs | Query p50, ms | Query p99, ms | Server µs | Client µs |
|---|---|---|---|---|
| 0.4.0; the host withheld 92 s in the first | 2.18, 1.86, 1.90 | 7.8, 6.0, 5.9 | 635, 646, 614 | 98, 95, 93 |
| e62c8004 | 0.51, 0.49, 0.49 | 3.1, 3.1, 2.6 | 717, 709, 712 | 147, 144, 144 |

The tail halved, and its aim of 2.5 ms is **missed**. `busy`, on an idle machine:

| One run each, at 108,000 a second | Query p50 / p99, ms | Write p50 / p99, ms | Server µs | Client µs |
|---|---|---|---|---|
| 0.4.0 | 1.59 / 6.43 | 30 / 93 | 75 | 30 |
| e62c8004 | 0.40 / 2.24 | **52 / 118** | **115** | **56** |
| The same, with the ground always waiting for its pulse | 0.37 / 1.71 | 46 / 102 | 112 | 56 |

The queries' aim is met there. But **writes are slower and CPU is higher than in 0.4.0**: the servers take 53% more, where we had put the price of spreading at 14%. The cause is not isolated.

Three alternating runs of `busy` with a5ffa74f gave no ratio, since the host withheld 416 to 1,130 s in five of the six. The sixth, of the new build, had 0.51 / 2.98 ms at 108,000, 1.35 / 9.9 at 180,000, and 6.4 / 59 with 129 failed calls at 240,000.
So the highest rate shows no gain.
