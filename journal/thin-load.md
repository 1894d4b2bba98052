# The brief's load on one server: cold caches and wake-ups

## The problem

With 750 queries and 200 writes a second, a server took 712 µs an operation, where a saturated one takes 65. The aims were 300 µs and a query p99 of 2.5 ms. **The first is missed twice over, and the second was met in one run of two.**

Two kinds of machine appear below, both virtual, with 32 AMD EPYC cores. One was **idle**. The other was **shared** and busy, so only neighbouring rows of it compare. Where variants *took turns*, they did so every
3 to 8 s on one cluster, and latencies are those of the median second. CPU is in µs an operation.

## Where the time goes

One profile of one of six servers on the shared machine, scaled to the run's 640 µs. It began 50 s after an import.

| | The loop | Query threads | Others |
|---|---|---|---|
| Sleeping and waking | 32 | 32 | |
| Receiving; sending | 16; 53 | 8; 30 | |
| Parsing; encoding | 25; 21 | 9; 18 | |
| Applying; searching and copying rows | 35 | 32 | |
| Raft, leases, homes, checks and queues | 109 | 27 | |
| Ticks; handing to and from the log | 12; 15 | | |
| The log's thread | | | 69 |
| The compiler; the collector; checkpoints and merges; the rest | | | 45; 28; 16; 5 |

A write made 10 to 13 batches between replicas and 4 log batches. An operation woke a thread five or six times. No Java method has 1%.

**The roofline.** `bench floor` with the same traffic took 120 µs. It has one commit for a write and no witness, and Meander has two commits and a witness. So sockets and syncs alone should come to about 240, and they do:
the first two rows and the log add up to that. Applying and searching bring it to 307. So 300 cannot be reached by trimming code. It needs [one commit for a move](anchors.md), and fewer messages for a query.

**Work after a sleep is slow.** A search takes 80 µs here and 27 on a busy thread. Encoding and parsing one append took 4 to 5 µs after a sleep of 1 ms, and 1.4 to 1.8 when repeated at once. We take that for cold caches and
predictors; there are no counters to show it. We guessed that threads moving between cores were the cause. But pinning each server to a core saved only a fifth (loop 333 to 264, query threads 177 to 140), in a run that was still moving replicas.

## What was kept

| Change | Where | Before | After |
|---|---|---|---|
| **A query thread on two cores** | Shared; three servers pinned to two cores each, with ranges of 6,000 items; one run each | Query p50 / p99 0.72 / 6.2 ms | 0.45 / 4.4, for 3% more in those threads |
| **A short time slice** for it | The same, in turns | 0.45 / 4.4; it waited 75 µs an operation for a core | 0.39 / 3.8; 44 µs |
| | Shared; eight servers on eight cores, in turns | 0.60 / 3.5; 168 µs | 0.49 / 3.4; 101 µs |
| **Query threads for a server's share** of a local cluster's cores | Idle; `busy`, four threads for ten, one run each | 78 in query threads | 65 |
| **Replies wait 300 µs** for the end of their pass, not 50 | Idle; `busy`, in turns, in two runs | Query threads 78 and 65; client 66 and 62 | 73 and 60; 64 and 58, with the same latency |
| **Leaders sync before they send** while a large cluster's writes overlap | Shared; six servers, in turns | 2.77 batches an operation; loop and log 465; write p99 13 ms | 1.81; 430; 15 ms |
| Search work is reported once a beat, not on every tick | | Not timed | |

A profile from a real machine of two cores suggested the first. With a full server's ranges, ticks were 6.7% of its time, or over 3 ms each, and searches and witnesses waited behind them. Our first trial of it showed no gain (3.4 ms both ways). There
the client shared its cores with builds, which may have set the tail. **It has not been compared on real machines.**

The share was first one core less, for the loop. With one query thread for each of three servers on six cores, 10 results took 18.6 µs in place of 26.2, but the highest rate for 1,000 fell from 24,900 a second to 16,600.
With two threads it is 24,900 against 29,200, in another pair of runs.

Syncing first was already the rule on [slow networks](packets.md). It puts two more syncs in series for a write, so a lone writer is spared it, and so is a disk that takes over 5 ms. The present sync now counts as well as the usual one,
or each entry behind a disk that stalls would wait for a tick. On 24 simulated servers a write then makes 7.4 batches: 2.6 appends, 1.9 words between followers, 1.8 reports and 0.9 replies. Its 3.75 queries make 15 messages.

## Together

On the idle machine, alternately: 394016a0, and the same with these changes reverted. Two runs each of `thin`, and one of `busy`, from whose first the host withheld 49 s. No call failed, and no answer was wrong.

| | Server µs | Client µs | Query p50, ms | Query p99 | Write p50 | Write p99 |
|---|---|---|---|---|---|---|
| `thin`, without | 734, 746 | 148, 148 | 0.55, 0.54 | 4.1, 3.8 | 8.0, 7.7 | 21, 22 |
| With | 658, 624 | 145, 143 | 0.46, 0.44 | 3.5, 2.4 | **9.8, 9.0** | 28, 22 |
| `busy` at 108,000, without | 110 | 63 | 0.54 | 3.2 | | 75 |
| With | 100 | 62 | 0.51 | 2.2 | | 63 |

**A write's median is a fifth longer in `thin`.** We pay that for a third fewer packets between servers, since on real machines queries queue behind those.

## What was not kept

The code is in b1408cca, but for lazy logging, which is in 16ed6638. Six servers on the shared machine, in turns. Rows that should be alike differ by 5%.

| | Loop and log | Batches, syncs an operation | Write p99, ms | Verdict |
|---|---|---|---|---|
| As kept | 430 | 1.81, 0.97 | 15 | |
| A home's third replica logs lazily | 430 | 1.81, 0.94 | 14 | Nothing |
| The log is written with `O_DIRECT` | 407 | 1.87, 0.99 | 12 | Noise: the query threads fell more than the log's |
| Each thread reuses its socket buffers | 422 | 1.78, 0.95 | 15 | At most 2% |
| A pulse of 8 ms | 363 | 1.55, 0.68 | 19 | Slower writes, and no clear gain for queries |
| The loop naps for 0.7 ms when it runs out of work | 344 | 1.39, 0.69 | 23 | The same. It halves the loop's wake-ups, and is the next thing to try where round trips are long. |

Lower thresholds for the optimizing compiler, and Shenandoah in place of ZGC, each changed the total by under 1%. Short slices for the loop and the log as well did not help queries.

**Gathering a client's reads** trades the median for CPU, at every setting. `busy` at 108,000 on the idle machine, in turns:

| | Query p50 / p99, ms | Client | Query threads |
|---|---|---|---|
| As it is: spread over ten threads from two reads each | 0.51 / 2.2 | 62 | 66 |
| Six threads, unless they fall behind | 0.58 / 2.3 | 54 | 60 |
| Four | 0.69 / 2.8 | 47 | 53 |
| Eight reads on a thread | 0.66 / 2.4 | 48 | 54 |
| Sixteen | 0.81 / 4.4 | 43 | 49 |

The median's aim is 0.5, so none was kept. If only the p99 counted, eight would be the choice. At 230,000 a second, with four query threads a server, calls failed, at 45 µs in the query threads and 38 in the client. Their sum alone
is 30 cores at 360,000, so **that rate, and 18 µs in the client, are missed**.

## Acknowledgements on sparse links

A client of 400 servers uses each link a few times a second. A call then takes three packets: the request, the reply, and TCP's acknowledgement of the reply. Linux lets an acknowledgement wait 40 ms for data to ride on, but only if the link's
*last* pause was that short too. So a link now asks for the wait itself, with `TCP_QUICKACK`, whenever it sends after a pause.

The caller's packets for a call, between two plain sockets with random pauses, 20 s each:

| Mean pause, ms | 5 | 20 | 50 | 200 | 500 |
|---|---|---|---|---|---|
| Before | 1.00 | 1.21 | 1.71 | 2.00 | 1.97 |
| After | 1.00 | 1.11 | 1.42 | 1.74 | 1.94 |

A real client, with searches thinned out over six servers to make its links as sparse. Packets both ways for a search or a ping, 10 s each:

| Searches a second | 25 | 60 |
|---|---|---|
| Before | 3.01 | 2.75 |
| **After** | 2.90 | 2.62 |
| And a witness that has just been heard counts as twice as quick | 2.76 | 2.55 |
| And a server that has just been heard counts as a quarter as dear | 2.80 | 2.50 |

Those runs were short. In six turns of 4 s each way, with 100 searches a second on nine servers, a call took 2.73 packets before and 2.48 after, and nothing was sent twice. **So it saves 4 to 9% of a sparse client's packets.** With 400 writes a second it saved
nothing: 14.5 packets for each request of the client, both ways. Answers of 15 KB to 4 MB were no slower between plain sockets, with segments of 1,400 bytes or loopback's.

The last two rows were not kept, since they choose slower servers to save a few percent. Their code is in 329a4c37.

**Between servers the cause is another.** Linux acknowledges at once when a second small segment arrives before anything has gone back, and a read then empties the socket. Two plain sockets that sent in random turns took 1.34 packets a message. When each
read left the last byte in the socket, having only peeked at it, they took 1.02. That would save up to a fifth of a write's packets. It was not built: Netty cannot peek, and the client's Java 17 has no way to call the kernel.

## A second look: what is left against the roofline

The scene `thin` ran once on the idle machine, from which the host withheld 8% of the time. Searches and writes then ran alone, at their rates in the mix.

| | A search | A write | The mix |
|---|---|---|---|
| Servers' CPU, µs, with their background work | 256 | 1,895 | 638 |
| `bench floor`, 24 servers in one process | 17 | 337 | 97 |
| Packets with data, the client's included | 4.2 | 11.2 | 5.2 |
| The least that the protocol needs, if none is shared | 4 | 12 | 5.7 |
| Bare acknowledgements | 0.2 | 2.9 | 0.7 |
| Times that a loop; a log's thread gets a core | 0.3; 0.1 | 11.8; 11.7 | 1.6; 1.6 |
| System calls; syncs, on six servers of the shared machine | 7.8; none | 52; 2.9 | |

A search needs a request, a ping and their replies. A write needs the client's call, the home's append to one follower, the step, and a reply to each. On the ground it needs two appends, two words between the followers, and two reports. That is five
syncs, and a sixth for the home's other follower.

**Hardly a message is sent that the protocol does not need.** On 96 simulated servers with 200 writes a second each, a write made 11.8 messages and 4.4 batches of the log. Commit notices, heartbeats and 4.6 replies that nobody waits for all ride on those. We expected some
work for each write that grows with the cluster, and the profile of that run showed none.

Profiles of three of the 24 servers, with kernel stacks, scaled to each kind of thread's CPU in the mix. They add up to 602, since each is a median of its own.

| µs an operation | The loop | Query threads | The log | Others |
|---|---|---|---|---|
| Sleeping and waking | 50 | 32 | 16 | |
| Sending, which on loopback includes the receiver's TCP | 56 | 44 | | |
| Receiving | 18 | 12 | | |
| Writing and syncing | | | 57 | |
| **Sockets, wake-ups and syncs: 285** | | | | |
| Applying; searching and copying rows | 18 | 37 | | |
| **With those, the roofline of this protocol: 340** | | | | |
| Parsing; encoding | 24; 18 | 12; 14 | | |
| Raft and leases; homes and steps | 50; 30 | | | |
| Ticks | 9 | | | |
| Checks, queues and metrics | 24 | 27 | 5 | |
| The compiler; checkpoints, merges and the collector | | | | 18; 32 |

So **300 µs lies below what this protocol's packets, syncs and data cost on this machine**, and the server takes 1.8 times that roofline. The rest is spread thinly: on six servers no Java method had over 1%. With a full server's 280 replicas, ticks rose to 9% of the loop, and nothing else stood out.

Only another protocol moves the roofline. These were counted, and not built.

| Change | Saves | Why not |
|---|---|---|
| [One commit for a move](anchors.md) | 4 of a write's 12 messages, and 2 or 3 of its 6 syncs | The change feed rests on the homes' versions |
| No witness | Half of a search's messages, and 28% of the mix's | A paused machine could give a stale answer |
| The ground's entries go along a chain, with the reports coming back along it | 2 of a write's 12 messages | One more round trip, and new cases of failure for the gate of pairs |

### Naps, once more

The loop sleeps for a fixed time whenever it has run out of work, and then takes all that has come. The code is in 329a4c37. Four turns of 5 s each, in the run above. No call failed, and no answer was wrong.

| Nap, ms | Pulse | All, µs | Loop; log | Packets | Query p50 / p99, ms | Write p50 / p99, ms |
|---|---|---|---|---|---|---|
| **None** | **On** | 638 | 297; 78 | 5.9 | 0.74 / 4.4 | 23 / 45 |
| None | Off | 608 | 306; 82 | 6.3 | 0.86 / 4.6 | 15 / 36 |
| 0.5 | Off | 594 | 282; 80 | 6.2 | 0.72 / 5.0 | 17 / 30 |
| 1 | On | 535 | 243; 64 | 5.9 | 0.62 / 4.5 | 19 / 35 |
| 1 | Off | 545 | 250; 71 | 6.1 | 0.54 / 3.8 | 16 / 29 |
| 2 | Off | 494 | 212; 57 | 5.8 | 0.59 / 3.6 | 24 / 40 |

Distrust the latencies. Writes took 9 ms without naps in earlier runs, and here the seconds were matched to the turns only roughly. Six servers on the shared machine show the price more clearly: a write's median went from 6.4 ms to 14 or 16 with a nap of 1 ms, and to 23 with one of 2.
There 1 ms saved nothing in one run, and 13% in another. Ending the nap when the log has synced gave back most of the gain.

A nap saves a seventh to a fifth of the CPU, and no packets. **It was not kept.** On a fast network it doubles a write's wait. On a slow one it should pay, but it lengthens the measured round trip, by which a [crowd's steps](crowds-on-two-cores.md) rest, and we had no slow network to try that on.

## Against Valkey

`bench peers --values --items 1000000 --duration 1 --rounds 6`, Valkey 9.1 `WITHHASH`, one run each on cores that other work shared. **All three aims are missed.** The old build did
[better on a quieter day](search-cost.md#against-valkey), so only the two columns compare.

| Results | Before: ours, Valkey, µs | After | Ratio | Aim |
|---|---|---|---|---|
| 10 | 28.2, 21.0 | 25.7, 24.0 | 0.9 | 2 |
| 100 | 44.0, 157 | 36.6, 165 | 4.5 | 5 |
| 1,000 | 155, 1,127 | 162, 1,059 | 6.5 | 10 |

For 10 results, sockets are 30% of the server's time and the search 35%, nearly half of which is waiting for memory. ZGC's heap has no huge pages here.

## What is left

- A fifth of a write's packets are [bare TCP acknowledgements](#acknowledgements-on-sparse-links).
- [Naps](#naps-once-more), on real machines and with the stadium.
- In `thin`, the compiler and the merges that follow the import took 20 to 90 µs. A server that has run for long is spared most of that.
