# One client on many cores

A client had one thread, good for about 55,000 operations a second, and the manual said to use several. The bench did so: seven clients, each with a
thread that fed it, cost 90 to 106 µs an operation at 30,000 to 40,000 a second. One client that was given the same load cost 40 µs, and refused part of it. So the
cost was not in the client's logic but in waking up: with seven, nearly every operation had a sleep, a wake-up, a write and a read to itself.

The choice of a thread has since been [changed for latency](read-latency.md).

## Which thread takes a call

| Option | Verdict |
|---|---|
| A fixed number of threads, in turn | This is the seven clients again. Not built. |
| The first thread that keeps up, and others started when needed | **Kept.** A light load is exactly as before, and a heavy one fills one thread after another. |
| Writes to any thread, with a table of the names in flight to keep their order | A bulk load would pin every slot of the table to its first thread for good. Not built. |
| Writes by the hash of their name, to one in eight of the threads | **Kept.** The order needs no shared state, and each home's writes still leave together. |

"Keeps up" first meant only that no call had waited 0.5 ms to start. Offered 400,000 queries a second, that client used 6.4 of its 14 cores and got 222,000
through. A server gives each connection one thread, and a query costs it more than the client, so the queue was at the servers, where that rule could not see it. A thread now
also counts as behind with 96 reads unanswered, or 16 while a server says that the link is busy.

Each thread has its own map, connections and opinion of the servers, so nothing is locked. The price is a poll of the map for each. Only the limits are shared.

## Figures

`meander bench --items 2000000`, three servers on 18 cores and the load on 14 others, one run each. CPU is the whole bench process's, in µs an operation. Runs marked * shared
their machine with other work, and their servers were not pinned.

| Load | 40a14a3 | Now |
|---|---|---|
| The mix at 40,000 a second | 90, with seven clients | 40 at 5cc7891. With the rule of 96 reads: 44* and 48*, and 87 in a run with 14 s of warm-up in place of 18, whose generator lagged by 7 ms. |
| The mix at 150,000 | | 28. Query p99 was 148 ms at 5cc7891 and 6.7 ms at 7366ea9, with other changes to the servers between them. |
| 400,000 queries offered | | 29, with 274,000 answered at a median of 37 ms, and the rest failed |
| `bench floor` at 380,000, on all cores | | 14 |
| The mix at 8,000 on two cores | 100 | 104 |
| The mix at 4,000 on one core | 114; 123* | 150 while the host withheld its cores; 133* |

So one or two cores are 4 to 8% dearer. We suspect the second link to each server, on which reads and writes no longer share a system call, and the clock readings that reads now carry, but have not
timed either alone. At 28 µs, 380,000 a second would take 10.6 cores; no cluster has been fast enough to show it.

Filling one thread before the next costs latency: with 30,000 queries a second, the median was 0.58 ms against 0.41 ms on seven clients.

A profile at 45,000 a second on one thread is flat: no Java method has over 2.5%. Reading and copying the bytes is about a fifth of the thread, and planning a search another fifth.
Letting the generator send in ticks would have saved more wake-ups, but the load would no longer be the Poisson stream of the earlier figures.

## Starting cold

While the JVM compiles, a thread does a fraction of what it will. Its queue passed `maxReads` within two seconds, the client took that for overload, and it then refused
every call until the queue was down to 20 ms. For its first 200,000 calls a thread may now have eight times as many waiting. Half the timeout still bounds the wait.
An ahead-of-time cache was not tried: a library cannot choose its JVM's flags.

Sent 8,000 queries a second on three cores from its first moment, neither a client nor a gateway failed a call, but neither did those of 40a14a3 on the same machine, so these runs do not show the gain. Only
`OverloadTest` does, in virtual time. The first second's p99 was 0.6 to 1 s, against 0.2 s for the old client. On one shared core, before the change, the client refused 35,508 of 47,700 calls; that run was not repeated.

The bound and the allowance were at first each thread's own. An overloaded client of ten threads could then queue over a million calls, and was seen to answer 135,000 of 400,000 a second. They are now the client's.

## Long answers beside small ones

Four looping counts of two million items took the median of small queries on their gateway from 1.4 ms to 79 and 192 ms. A pass of the loop read up to 12 MB of ids, and
remembered every name before it looked at anything else.

| Option | Verdict |
|---|---|
| Counts on a thread of their own | A small count would wait behind the large ones, and a stream's size is known only once it has begun. Not built. |
| Smaller pages of ids | Answers of 10,000 to 60,000 items would need tens of round trips. Not built. |
| Remember names in slices of 1,024, between passes (`DistinctRows`) | **Kept.** The median fell to 1.3 to 5.9 ms on a crowded machine, but p99 stayed at 25 ms or more. |
| Tables of names in pooled pages of one size (`HashPage`) | **Kept.** That p99 was the collector, which copied the growing tables in pauses of 20 to 30 ms, three times a second. |

On a quiet machine, 500 small HTTP queries a second for 3 s, in two rounds, from a throwaway load program. p99 in ms:

| | 40a14a3 | 7366ea9 |
|---|---|---|
| Calm | 4.4, 1.8 | 3.5, 1.8 |
| Beside four looping counts | 101, 76 | 5.4, 4.2 |
| Beside one stream | 5.3, 4.1 | 4.0, 2.5 |
| Counts finished | 43, 44 | 41, 44 |

That is 1.6 and 2.4 times calm. The gateway now has more threads as well, so fewer of the small queries share one with a count.
