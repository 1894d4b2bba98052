# Choosing a replica, and when to ask another

## The problem

Any replica answers, so a killed, frozen or slow server need not cost a query anything. But a frozen server gives no error,
and every remedy (a hedge, a retry, steering away) adds load just when there is least room for it.

## Design

- **Two notions of health.** *Down* (silent for 500 ms while it owes a quick reply, or refusing connections) governs writes.
  *Slow* (delay or present silence past twice the hedge delay) only steers reads, because a slow leader is still the only leader.
  Silence counts from the oldest unanswered read, so it is evidence before any timer has fired.
- **Order of choice:** healthy, then fewest servers, then cost (delay, reads in flight, reported load, and a random factor of 1 to 2
  so that clients do not herd). A server already asked in this query wins ties, which keeps a paged answer on one server.
- **Reads of one pass share a server,** up to 32, when several would do. Spread over three servers, a pipeline of 32 cost three writes,
  three wake-ups and three replies' writes, which were 27% of a server's time on answers of 10 items, and are now 18%. A client at a low rate has one
  read in a pass, and spreads as before.
- **The hedge delay** is a running 98th percentile, one number nudged by each read. A hedged read is counted as late when its timer
  fires: counting only the winning replies would hide the tail, and counting a frozen server's backlog would swamp it. It rises by a fifth at
  most in 20 ms, since one stall makes hundreds of reads late ([tail-through-failures.md](tail-through-failures.md)).
- **Suspects are pinged only when a read wanted them.** There is no timer per server, so an idle client only polls its map.
- **Nearest N** starts at the server that holds the most ground within a tenth of the centre range's width. If that finds fewer
  than N, the reach grows fourfold each round; otherwise a rare layer in a huge radius would ask the whole cluster at once.

## Measured

Three server processes and 5 million items; nearest 20 at 3,000 a second, timed from when each was due, in runs of 5 s
(`ClusterBenchmark tail` in the client's tests). Frozen is SIGSTOP for 3 s; slowed is stopped for 30 of every 40 ms. The machine had
a load of 40 to 60 on 32 cores, and calm p99 wandered from 2.5 to 16 ms, so these show only large effects. No query failed.

| p99 in ms, each run | Hedging | No hedging (steering only) |
|---|---|---|
| Calm, between the faults | 7.2, 10.5, 3.2, 3.5, 6.9, 5.6, 5.2, 3.7 | 7.7, 11.0 |
| Frozen | 20.0, 14.6, 5.6, 3.1, 8.0 | 160.7 |
| Slowed | 1.9, 4.7 | 11.0 |
| Killed | 4.1 | |

In the 14.6 ms run the queries over 30 ms that we sampled had gone to the two healthy servers, after the thaw. 0.2 to 1.1% of
queries contacted an extra server. In virtual time (`RoutingTest`: 5,000 a second, a round trip of 0.25 ms), no query takes 3 ms
under any of the three faults, and fewer than 50 of 20,000 reach the bad server.

The client's own work, with encoding and parsing but no socket (`LogicBenchmark`), was 2.2 to 3.6 µs for 10 items, 6 to 12 µs for 100
and 4.3 to 7.2 µs for the nearest 20. Through real sockets, called from another thread, its loop took 9 to 10, 14 to 15 and 13 µs.
That profile is flat; the largest part is the covering, at 14%.

## What failed

- **Failing over by age.** Up to 03edc62, any read older than 1 s went to the other replicas with no budget, and one timeout marked a
  server down. We looked after a live stall of a second made thousands of queries time out for half a minute. In virtual time, a pause of
  all servers for 1.5 s turned 10,000 queries into 21,254 requests. A server that is talking has not lost the request, so now only
  silence frees a read from the budget, and never towards a server that is silent too: under 10,700 requests.
- **Remembering a delay.** A server that had been slow was pinged until it was just under the threshold, still cost more than the
  others, and got none of the next 3,000 queries. Figures now fade within tens of milliseconds.
- **Asking without spans, always.** That is the cheapest request, but a server has no spans to give hints for, and a nearest search
  with a stale map went round the old owners until it failed. After a refusal, requests name their spans.
