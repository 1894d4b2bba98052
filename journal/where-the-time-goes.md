# Where the time goes

## The question

Written before the run. One machine says what a server's threads compute, but its packets are nearly free, and its servers share a disk and a scheduler.
On separate machines, each with the brief's 15 million copies and its share of the peak: how much of a call's time is computing, sending, the disk, and waiting? And why are the slowest machines the slowest?

24 servers are the fewest that answer it. Each has the data and the load of one of the brief's 400, and a range's three replicas are a small part of the cluster.

## The run

The build is 6034e9c7 (0.6.0). 24 servers and 12 load machines had three cores each, and held 120 million items with UUIDs. The network is a tunnel on the machines' own cores, with a round trip of at least 2 ms.
It is one run of 25 core-hours, and no machine is left out. None of 55,101 checked answers was wrong.

**This is 6% of the brief's size.** The last run of all 400 took 890 core-hours, and the allowance holds one more such run. That is kept for the rebuilt servers, so this table says nothing of what only 400 servers show.

`bench/usage` sampled every machine in each phase, and `bench floor` ran first on the same machines. *Sending* is the machine's busy time outside the JVM, which is nearly all the tunnel. The kernel's
work for the JVM's own sockets counts as computing.

| | Import | Search at the peak | Write at the peak | Search; write at twice the peak | Restart of all, at the peak |
|---|---|---|---|---|---|
| It took | 295 s | 4.2 ms; slowest 1%: 52 | 31 ms; slowest 1%: 166 | 6.3, 135; 50, 256 ms | 54 s with failed calls, 385,000 of them |
| The limit | About 30 s | 2.9 ms; 27 | 10.8 ms; 68 | Not measured | About 5 s |
| Times the limit | 10 | 1.5; 1.9 | 2.9; 2.4 | | 11 |
| Half of the machines | 277 s | p99 of 22 ms | p99 of 157 ms | | Ready at 41 s |
| 90% | 281 s | 53 ms | 164 ms | | 52 s |
| The last | 286 s | 193 ms | 251 ms | | 61 s |
| A server's cores: computing | 24% | 22% | as for searches | 26% | 65% |
| Sending | 13% | 20% | | 26% | 15% |
| Idle, with the disk at work | 2% | 3% | | 2% | 0% |
| Taken by the host | 15% | 14% | | 14% | 14% |
| Idle | 46% | 41% | | 31% | 6% |
| Mostly | Waiting for the pace | In the network, and waiting for a core | Waiting for other servers | The same | Computing |
| Why the last were last | No tail to speak of | Their hosts | Their hosts | | Their hosts |

The machines of the middle rows are the 12 loaders, except for the restart, where they are the servers. The shares are means over the servers, for 60 s of the import, 55 s at each rate, and the first 20 s of the restart.

**How the limits were counted.** For calls it is the floor's median load machine: bare servers that send answers of the same sizes, and commit each write once. Meander commits twice, so a write's own limit is nearer 19 ms.
The other two are estimates. In the import each server must take in 3.5 GB, and the tunnel moved about 55 MB a second for each core. A restart must start Java, hold an election, and read 3.5 GB from the page cache.

### A call's time

Means at the peak, in ms.

| Search: 7.6 | | Write: 32.7 at the servers | |
|---|---|---|---|
| Before it is sent, in the bench and the client | 0.9 | Waiting for the home's pulse | 1.5 |
| In sockets and tunnels, and waiting for a core | 5.6 | The home's commit | 7.2 |
| **In the server** | **0.17** | To the ground's leader and back | 7.0 |
| Waiting for the witness | 0.9 | Waiting for the ground's pulse | 1.6 |
| | | **The ground's commit, until every reader has applied it** | **15.4** |
| | | One sync, which is part of each commit | 0.56 |

A server's JVM used 0.67 cores, or 710 µs an operation: 0.29 on the loop, 0.19 on the disk's threads, 0.14 on queries and 0.06 on the collector and compiler. The floor's used 0.18. Merges left over from the import are
in the disk's share, which fell to 0.11 at twice the load. The loop waited for a core half as long as it ran, though the machine was 41% idle.

### The last machines

- **Searches.** The four load machines that lost most to their hosts, 0.8 to 1.2 cores, had the four worst p99s: 37 to 193 ms. The five that lost under 0.2 had 17 or 18 ms.
- **Writes.** All load machines but one saw the same p99, so this tail is the servers'. Three servers lost 1.2 to 1.5 cores, and homes on two of them committed in 17 and 25 ms, against a median of 5.8. A write waits for all three of its ground's replicas, so the slowest of them sets its time.
- **The restart.** The three last servers lost 0.9 to 1.2 cores, and the correlation over all is 0.7. But the quickest took 27 s too. Of a JVM's 1.95 cores, the compilers had 0.61, the disk's threads 0.57, the loop 0.33, and queries 0.32.

## What follows

1. **A quicker search will not show in latency here.** The server has 2% of a search's time. What counts is packets: a load machine sent 2.2 for each call, and the tunnel costs a server nearly as much as its JVM. Quicker searches buy capacity.
2. **Writes wait, so change how servers coordinate.** The pulses are a tenth of a write, and the syncs a thirtieth. The ground's commit takes twice the home's, since it needs a second round trip to every reader. Fewer rounds and packets matter more than the pulse.
3. **A restart computes, so give it less to do.** A third is compiling and a third is loading. A sixth goes to queries while most cannot be answered.
4. **The import waits.** Nothing was near full, and all loaders ended together. It is the pace that holds them, as [guessed before](full-size-run.md#the-import-1), though this run does not show which server sets it.

We had expected the disk to show in a write's time, and it hardly does.

## The first rebuilt parts, on one machine

The busy scene has three servers of six cores, 6 million items and the peak mix. 6b13fc5f has the flat blocks, the flat frames for searches, the gate and the flat records of writes, but not yet the clients' windows.
It took turns with 0.6.0 on an idle machine of 32 cores. Each cell has the three runs. No checked answer was wrong.

| Operations a second | Build | Failed | Server µs | Client µs | Query p99, ms | Write p50, ms |
|---|---|---|---|---|---|---|
| 108,000 | 0.6.0 | 0 | 121, 117, 112 | 60, 63, 61 | 4.3, 2.4, 2.5 | 22, 14, 31 |
| | 6b13fc5f | 0 | 107, 109, 100 | 62, 62, 61 | 1.8, 2.1, 1.9 | 10, 13, 22 |
| 180,000 | 0.6.0 | 0 | 81, 84, 82 | 42, 43, 43 | 9.6, 6.3, 5.3 | 44, 45, 35 |
| | 6b13fc5f | 0 | 76, 76, 75 | 41, 42, 41 | 3.8, 3.8, 3.8 | 22, 22, 19 |
| 260,000 | 0.6.0 | 187,066; 74,084; 56,980 | 66, 65, 65 | 37, 36, 35 | The timeout | 133, 120, 113 |
| | 6b13fc5f | 0 | 61, 61, 61 | 33, 33, 34 | 11.5, 11.5, 23.4 | 72, 80, 79 |

We had expected the parts' own gains to add up to about a third of the servers' CPU. They came to 7%. A profile of the client in this shape has over half of its time in the kernel, in sending, sleeping and waking.
The servers have not been profiled in this shape yet, and that comes next.

7311731f adds the windows and the flat Raft messages, and waits for a pulse only where entries are slow. They changed little.

| Operations a second | Build | Failed | Server µs | Client µs | Query p99, ms | Write p50, ms |
|---|---|---|---|---|---|---|
| 108,000 | 0.6.0 | 0 | 123, 119, 111 | 55, 63, 62 | 5.5, 2.8, 2.8 | 31, 15, 30 |
| | 7311731f | 0 | 112, 111, 110 | 62, 61, 63 | 2.2, 2.6, 1.8 | 12, 13, 10 |
| 260,000 | 0.6.0 | 623,172; 147,072; 3,202 | 71, 66, 63 | 38, 36, 35 | The timeout, twice; 57 | 2,605; 126; 101 |
| | 7311731f | 0 | 61, 60, 61 | 33, 33, 33 | 21, 13, 14 | 93, 81, 91 |

The first run of 0.6.0 lost 136 s to its host, and the others 2 to 36.

## With streams

02ec3be3 adds [streams](streams.md), [bundles of steps](bundles-of-steps.md), applying by rounds and huge pages. It took turns with 0.6.0 in the same scene. This is one machine: nothing has run on separate machines since 0.6.0.

| Operations a second | Build | Failed | Server µs | Client µs | Query p99, ms | Write p50, ms |
|---|---|---|---|---|---|---|
| 108,000 | 0.6.0 | 282, 0, 0 | 112, 110, 119 | 51, 62, 63 | 34, 2.7, 2.9 | 80, 23, 15 |
| | 02ec3be3 | 0 | 100, 108, 109 | 50, 63, 64 | 51, 2.2, 2.2 | 47, 7.8, 7.8 |
| 260,000 | 0.6.0 | 1,024,705; 178,569; 200,307 | 70, 63, 67 | 33, 37, 37 | The timeout | 2,687; 195; 148 |
| | 02ec3be3 | 365,112; 0; 0 | 58, 59, 59 | 32, 33, 33 | The timeout; 11.6; 10.0 | 71, 45, 37 |

The first run of each lost over 400 s to its host, and the others under 10. Against 7311731f, on another machine of the same kind, a write's median fell by a third at 108,000 and by half at 260,000. CPU hardly moved.

A profile in this shape, from before the streams, says why. These are the servers' µs an operation, by thread.

| | Queries | The loop | Helpers, which apply | The log |
|---|---|---|---|---|
| At 108,000 a second | 57 to 60 | 26 | 10 | 5 |
| At 250,000 | 40 to 44 | 8 | 6.5 | 1 |
| The stand-alone model, at 180,000 on fewer cores of another machine | 20 | 11, with the next two columns | | |

**At saturation the query threads have two thirds of the time, so no change to writes can double the capacity.** About half of theirs is the index and the copy of the rows. [Gathering reads](gathering-reads.md) bounds what system calls can give.
The loops then wait for a core for three tenths of the time, which is why writes take 40 ms there.

Our wrong guesses were that small pages caused the cache misses, which [they hardly do](huge-pages.md), and that the pulse kept itself on.

## 400 servers

The build is 31eb51bb. 400 servers ran on 200 machines of five cores, and 200 machines of three cores sent the load. **It is the brief's number of servers, ranges and calls, with a tenth of its data:** the import of all [was too slow](full-size-run.md#the-imports).
It is one run, and no machine is left out. The shares are means over the servers' machines, measured as above.

| | Import of 200 million | Search at the peak | Write at the peak | Search at three times the peak | Restart of all, at the peak |
|---|---|---|---|---|---|
| It took | 346 s | 6.8 ms; slowest 1%: 253 | 61 ms; slowest 1%: 524 | 78 ms; 5% failed | 30 s with nearly all of 3.3 million failed calls |
| The limit | About 10 s | 3.6 ms; 43 | 10 ms; 111 | 6.1 ms; 397 | About 3 s |
| Times the limit | 35 | 1.9; 5.9 | 6.2; 4.7 | 13 | 10 |
| Half of the machines | 332 s | p99 of 50 ms | p99 of 446 ms | Over 1% failed | Ready at 14 s |
| 90% | 338 s | 158 ms | 477 ms | | 21 s |
| The last | 346 s | 2,703 ms | 2,163 ms | | 34 s |
| Computing | 21% | 29% | as for searches | 36% | 60% |
| Sending | 11% | 21% | | 29% | 20% |
| Idle, with the disk at work | 2% | 2% | | 1% | 0% |
| Taken by the host | 12% | 15% | | 14% | 10% |
| Idle | 54% | 33% | | 20% | 11% |
| Mostly | Waiting for the slowest server of each batch | In the network, and waiting for a core | Waiting for the slowest of three servers | Waiting on the load machines, which were 86% busy | Computing |
| Why the last were last | No tail to speak of | Their hosts | The servers' hosts | All were late | Their hosts |

**The limits** of calls are the floor's median load machine, which commits a write once. The other two are estimates, as above, for a tenth of the data. The middle rows are of load machines, except for the restart.

| Search: a mean of 20 ms | | Write: 69 ms at the servers | |
|---|---|---|---|
| Before it is sent, in the client | 1.4 | Waiting at the home | 0.9 |
| In sockets and tunnels, and waiting for a core | 15.1 | The home's commit | 15.0 |
| **In the server** | **0.19** | To the ground's leader and back | 18.1 |
| Waiting for the witness | 3.8 | Waiting at the ground | 0.6 |
| | | **The ground's commit, until every reader has applied it** | **34.0** |
| | | One sync, which is part of each commit | 0.69 |

- **Searches.** The 20 load machines with the worst p99 lost 46% of their time to their hosts, and the median one 12%. The floor has the same tail: its 90% mark is 1,450 ms.
- **Writes.** Nine load machines in ten saw the same p99, so that tail is the servers'. A tenth of their machines lost a quarter of their time or more. A write touches six servers, so about half of all writes meet one of those.
- **The restart.** The last 40 servers lost 25% to their hosts, and the median one 7%. Of a JVM's 1.5 cores, the compilers had 0.49, the loop 0.47, queries 0.27 and loading 0.12.

### What stands in the way

1. **A search is within twice the limit at the median,** and the server has 1% of its time. What is left is packets and the machines' scheduling.
2. **A write is twice as slow as 0.6.0's was among 24,** though it is quicker on one machine. The pulse is gone, and everything that remains is a wait for a starved server. The hosts differ between the runs, so this is no comparison.
   Half of it is the rule that every reader applies a write before it is acknowledged. Dropping a slow reader sooner would trade that for more changes of lease.
3. **Capacity is the clients'.** The servers used 36% of their machines at three times the peak.

## The busy scene again

58ee420b has no pulse, G1 in place of ZGC, and Reno on near links. [The earlier figures](earlier-figures.md#busy-at-58ee420b) have its runs. At 260,000 a second, against [the build with streams](#with-streams) on another machine,
query p99 fell from 10 to 12 ms to about 7, a write's median from 37 to 45 ms to 24 to 30, and the servers' CPU from 59 µs to 57.

**At 108,000 a write's median was 7.1, 18 and 24 ms,** where that build had 7.8 twice. 0.6.0 varied as much, from 11 to 29, and the last three runs were all slow whichever build ran. That points to the machine's disk, but its syncs were not recorded, so these runs do not rule out a regression. [A smaller one was found](what-the-cache-cost.md).

## Overload, in turns with 0.6.0

24 servers of half a core and 48 clients were offered 175,000 calls a second for 20 s, after only 40 s of warming, and then 35,000. The build is f8140775. The pause that was to follow ran past the time limit in all six runs.

| | 0.6.0 | f8140775 |
|---|---|---|
| Goodput a second | 13,115; 19,185; 40,403 | 50,710; 38,340; 66,998 |
| Failing afterwards, s | Over 12 in all three | 4; **over 12**; 3 |

An earlier build of the same day carried 72,000 to 77,000 on warmer servers, so G1 and the compiler's lower priority are not cleared. [Later runs](release-runs.md#did-the-cache-and-g1-cost-goodput) compare the two.
