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
  That led to `good_for_nanos`. `LeaseRulesScenarioTest` stalls a search just before the second check, and so catches `second-check` in `sim/mutate`.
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
[the earlier figures](earlier-figures.md#three-servers-with-six-cores-each). 380,000 was missed: of 400,000 queries offered, 274,000 were answered. One or two cores cost 4 to 8% more.

No sharded server was built. Its stand-in, 15 one-thread servers, cost 88 µs with p99 16 ms at 170,000, against 63 µs and 5.8 ms for three threaded ones (one run each).

## A wrong answer that only threads could give

One run of `check` in ten found a paged search that lacked 8 items, during `bad-block-twice`, and its record was lost. My guess was that dropping a mover's second copy left a short page.
Reading the client ruled that out. The cause was on the server: a nearest search passes over a range that has no lease, and widens its circle in steps. If the loop took in that range's lease between two steps,
the search opened the range after all, with farther rows already taken and little room left under the limit, and reported it as answered. `Survey` now leaves out any range of which it has passed over a key.

A test with ground that appears in mid-search fails on the second seed without that. On real processes I widened the window with a sleep of 1.5 ms after each gap, which gave 15 to 40 such late leases a run. The old
code then showed the same symptom, a paged search during `bad-block-twice`, in one run of 11, and the new code in none of 8. Those numbers alone would prove little. The simulator could not find it, as a search
there is one step; nor could the stress test, whose leases never lapse.

## What limits 32 cores

Three servers on 18 cores and one client on 14, 6 million items, the mix at 250,000 a second for 5 s after 9 s of warm-up, one run each.

| Setting | Answered | Query p50 / p99, ms | Server µs | Client µs |
|---|---|---|---|---|
| Defaults | 203,000 | Overloaded | 73 | 42 |
| Heaps touched at the start | 249,500 | 5.4 / 103 | 65 | 38 |
| And the JVM's usual inlining | 249,600 | 6.9 / 137 | 64 | 40 |
| And generational Shenandoah on the servers | 249,600 | 2.6 / 33 | 66 | 38 |
| And young generations of 60 MB, and 256 for the client | 209,000 | Overloaded | 68 | 43 |
| And 3 query threads a server, 6 for the client | 169,000 | Overloaded | 65 | 32 |

I had thought that many thin links cost wake-ups. They do not: saturated, the machine switches context once in seven queries, and the kernel has a fifth of the servers' time. The same query that costs 22 to 28 µs on one server with two busy
threads costs 52 to 58 here, with the same flat profile, a third of it copying or waiting for memory. We take that for cores that share their caches and memory, but these machines have no counters to show it.
At about 100 µs for both ends, 32 cores cannot pass 320,000 a second. The client was the first to fall over, for [reasons of its own](read-overload.md).

## Small searches have become dearer

`bench peers --peers none`, 500,000 items, three servers on five cores, server µs for 10 results, one run on each of three machines:

| 0.2.0 | Now | Now, without query threads | Now, with one thread in the client |
|---|---|---|---|
| 12.7, 12.7, 13.4 | 18.4, 23.7, 41.2 | 22.6, 22.1, 39.1 | 26.4, 31.0, 18.1 |

So the threads are not the cause. The rounds are of one second and the figures scatter, so slower warming may be a part of it. What each request now passes through besides (metrics, the check for unknown
fields, pages, locks) has not been timed piece by piece. This is the first thing to find.
