# One server on many cores

## The problem

At 40a14a3 a server was one thread. On 18 cores, three servers held about 45,000 operations a second of the peak mix at a query p99 of 10 ms,
and left 14 cores idle. Fifteen servers used the cores, at twice the CPU an operation, and never got under 10 ms. Searches also waited behind
write work, which is what most of the slicing on the loop was for.

## The options

| Design | For | Against |
|---|---|---|
| Query threads, with a lock for each range | The index is unchanged. A search stays on one thread and one server, and is one instant. | The writer can wait for a reader. Writes still pass one loop. |
| Query threads over immutable blocks | No waiting at all | A move copies two blocks of about 12 KB. At 80,000 a second that is 2 GB/s of arrays that outlive young collections. Not built. |
| Optimistic reads, checked by a version afterwards | Readers write no shared line | A search over a block that is being shifted can loop or ask for any amount of memory. Not built. |
| A shard for each core | Lifts writes too | A search near a shard's border needs several replies and their notes, a crowd is stuck on one core until it splits and moves, and batches shrink with the number of shards. |

The shards were measured only by their cheap stand-in: several one-thread servers in each zone, which is the same thing without a shared link and log
(`SERVERS=15 bench/measure mix --set threads=1`). No prototype with a shared transport was built. The figures are under "Result".

## What was built

- **A second link.** Forwarding writes from a query thread to the loop and back would add two wake-ups to each, at a load where wake-ups are the cost.
  So a client dials a link for reads alone and says so in its greeting. The socket moves to a query thread before the greeting is answered,
  while nothing is in flight. Nothing is ever forwarded.
- **Two kinds of lock.** I first meant to publish an immutable view of each replica. That leaves a moment in a split when the parent has
  shrunk and the child is not there yet, and a frozen range's lease depends on its neighbour's, so the views had to point at each other.
  One shared lock over the server's layout removed all of that: splits, merges and loads are rare, and stopped every search before as well.
  `QueryThreadsStressTest` fails within 10 s without either lock. In a profile at 160,000 searches a second, both locks together are about 1% of the query threads.
- **Leases are checked again at the end** of a search that holds several ranges. It takes locks one by one, and a lease may be given up between two of them.
  The same reasoning showed a hole that has nothing to do with threads: a request that was sent before a machine paused can be run after it.
  That led to `good_for_nanos`. No test removes the second check; it needs a thread to stall for several round trips between two locks.
- **The loop collects** each thread's tallies at its tick. Sending them would wake an idle server ten times a second for each thread.
- **One queue, a lane for each range.** Taking turns isolates a crowd without detecting it, and refusing a read at its turn, by how long it waited,
  needs no estimate of what reads cost. That replaced the crowd's lane, the backlog estimate and the refusal of writes for the sake of reads.

## What failed

- **Dropping the crowd's share.** With lanes it looked redundant, but `SlowServerScenarioTest` failed without it. When the network is what is full,
  no queue on the server shows it. It stays, as the one rule beside the wait.
- **One link, one thread.** A single server at 18,000 searches a second had one query thread at 85% and refused reads, with the others idle: the client's
  one thread kept up, so it opened no second link. Replies now say `link_is_busy`.
- **Waiting a second for a lease.** A search that met one range with an old lease waited for all of it. After a change of leader no renewal comes, and
  about one seed in 2,000 outlasted its notes. It now answers for the other ranges after 100 ms.

## Where the time goes

Query threads at 160,000 searches a second, mean answer 132 items, 35 µs each on a busy machine:

| | Share |
|---|---|
| Finding the nearest (three quarters of the searches) | 26% |
| Finding all in a circle | 10% |
| Copying rows into the reply | 16% |
| Framing: a second copy, and the checksum | 7% |
| Sending, in the kernel | 22% |
| Waking, reading and parsing | 10% |

No method has over 10%, and the top three are waits for memory. On an 8-core virtual machine at 18,000 a second, the floor took 20 µs, this code 51 and
40a14a3 48. So 1.5 times the floor would leave 10 µs for a search that takes 28. That target is missed.

One change came of the profile. A nearest search measured every row exactly, queued it and hashed its id, though the client sorts anyway and names can
repeat only across ranges. Rows that are surely among the first N, by a bound from above as well as below, are now taken a block at a time.
`IndexBenchmark 128`, best pass in µs, three alternating runs on a noisy machine:

| | Before | After |
|---|---|---|
| Nearest 20 | 19.5, 17.7, 14.2 | 14.0, 12.9, 9.6 |
| Nearest 50 | 23.6, 28.9, 25.8 | 22.6, 15.5, 21.2 |

The first version took rows at the pole that it should not have: the cosine there is -0.0, which made the upper bound minus infinity. The brute-force test caught it.

## Result

Three six-core servers carry 180,000 operations a second with query p99 under 10 ms, where 0.2.0 was measured at 45,000 with 5 to 8 ms. The runs are in
[performance](../docs/performance.md#three-servers-with-six-cores-each). 380,000 was missed: of 400,000 queries offered, 274,000 were answered. One or two cores cost 4 to 8% more.

No sharded server was built. Its stand-in, 15 one-thread servers, cost 88 µs with p99 16 ms at 170,000, against 63 µs and 5.8 ms for three threaded ones (one run each).

Two of ten runs of `check` on machines found wrong answers that are not explained yet. Seed 601 on 83623f8: a paged search lacked 8 items during
`bad-block-twice`. An untested guess is that dropping a mover's second copy leaves a short page, which ends the paging. Seed 701 on b6e6e79: stale copies
for nine seconds of `snapshots`, around `recover`.
