# The CPU of the main job at half load

At 108,000 operations a second, three servers of six cores took half as much CPU again as 0.4.0's, and their client nearly twice as much. We looked for a cause to remove.
**We found only trades against latency, and changed no default.**

Unless stated, figures are of the scene `busy` on a quiet virtual machine of 32 cores (AMD EPYC). CPU is in µs an operation, and times are p50 / p99 in ms. No answer was wrong in any run that reported them.

## The gap closes as the load rises

Two alternating runs of 0.4.0 and 213f73f4. In a third pair the host withheld over 600 s from each, and both builds failed about a million calls at 240,000.

| A second | Build | Servers | Client | Queries | Writes | Failed |
|---|---|---|---|---|---|---|
| 108,000 | 0.4.0 | 81, 73 | 34, 33 | 2.0 / 11.9; 1.9 / 8.8 | 24 / 176; 21 / 65 | 0 |
| | Now | 124, 115 | 61, 62 | 0.55 / 2.8; 0.51 / 2.2 | 14 / 44; 11 / 32 | 0 |
| 180,000 | 0.4.0 | 65, 64 | 32, 32 | 2.3 / 12.2; 2.3 / 11.2 | 48 / 112; 45 / 104 | 0 |
| | Now | 83, 81 | 41, 42 | 0.98 / 6.1; 0.91 / 5.2 | 32 / 71; 29 / 61 | 0 |
| 240,000 | 0.4.0 | 64, 65 | 38, 38 | 3.4 / 31; 4.1 / timed out | 133 / 350; 145 / 1,040 | 0; 32,324 |
| | Now | 68, 68 | 36, 36 | 3.1 / 111; 2.6 / 27 | 83 / 274; 78 / 201 | 13,791; 0 |

So a machine carries about as much as before. The extra time is taken from cores that would be idle.

## Where it goes

Each thread's CPU time over 5 s, divided by the shares in 3 s of async-profiler. 0.4.0 is the mean of its two quieter runs of three, and each other column is one run of 085ac39f. The profiler's output spoilt the bench's report,
so these runs have no latencies, and no count of failed calls or wrong answers.

| At 108,000 | 0.4.0 | Now | Now, on G1 |
|---|---|---|---|
| **Query threads** | **38** | **65** | **61** |
| Searching; copying rows | 12.7; 5.7 | 15.0; 7.2 | 12.3; 6.8 |
| Encoding; receiving and parsing | 3.4; 1.1 | 5.9; 3.3 | 4.9; 3.1 |
| Sending, which wakes the client; being woken | 6.8; 1.3 | 15.0; 5.9 | 15.4; 6.8 |
| Queue, locks, leases, metrics, pings and Netty | 6.3 | 13.7 | 11.7 |
| **Loops; helpers** | **23; 0** | **22; 12.6** | **23; 10.4** |
| Log and checkpoints | 3.8 | 5.3 | 4.3 |
| Collector; compiler | 3.7; 1.5 | 5.7; 3.0 | 1.3; 1.9 |
| Merges of runs | 2.2 | 20.7 | 2.0 |
| **The client's threads**, by samples | **22** | **44** | **45** |
| Of that: sending, receiving and being woken | 5 | 20 | 22 |

- **Smaller batches of reads are about 23 µs** on the servers and 22 in the client. System calls and wake-ups are over half of that. The search itself costs the same on the same collector.
- **Helpers are 10 to 13.** They take the applying, which was 29% of the loop, and the loop [fills up again](background-apply.md) with smaller entries.
- **ZGC is up to 10**, by one run each: 4 in the query threads, 2 in the helpers, and up to 4 of its own. In runs 5 and 6 below, which differ in their ranges too, the two collectors were alike. Its barriers' slow paths are 2% of a query thread, 3% of a loop and 6% of a helper,
  on a busy machine, and it collects every 5 s. No machine here gives shared memory huge pages, so what those would return is not known.
- **The merge that follows the import** falls into some windows and not others, in both builds, and then adds 8 to 19.
- We had suspected history, metrics and spinning. None of their methods has 1% of the servers' time.

## Options

Commit c5688047 has the switches, which took turns of 1 s within a run, and `bench/switch-runs`, which made these six. Each cell is the median of three to six seconds at 108,000 a second. Compare only within a run: in
the first four the host withheld 41 to 219 s, and a difference of 5 µs or 0.1 ms means little. The third, the worst, is left out; it showed nothing else.

| Run | Variant | Servers | Client | Queries | Writes |
|---|---|---|---|---|---|
| 1, during a merge of runs | As shipped | 130 | 59 | 0.84 / 5.3 | 23 / 42 |
| | Riding pings | 114 | 58 | 0.81 / 2.9 | 19 / 43 |
| | Six of the client's ten threads read | 115 | 52 | 0.67 / 4.4 | 15 / 49 |
| | Four | 106 | 46 | 0.79 / 2.9 | 12 / 39 |
| | 8 reads on a thread and 16 to a server, not 2 and 4 | 105 | 49 | 0.87 / 2.8 | 12 / 31 |
| | Helpers apply from 24 KB, not 1 | 111 | 61 | 0.56 / 2.9 | 26 / 59 |
| 2, with four query threads, not six | As shipped | 117 | 60 | 0.74 / 3.6 | 19 / 39 |
| | Riding pings | 114 | 58 | 0.87 / 4.8 | 21 / 39 |
| | Six threads read | 119 | 52 | 0.83 / 5.2 | 20 / 38 |
| | Four | 116 | 46 | 1.01 / 4.3 | 17 / 33 |
| | 8 and 16 reads | 111 | 50 | 1.06 / 4.2 | 18 / 50 |
| 4, with three query threads | As shipped | 111 | 58 | 0.71 / 2.7 | 11 / 26 |
| | Riding pings, however rare the batches | 109 | 56 | 0.86 / 3.6 | 12 / 24 |
| | Riding pings, and three threads read | 105 | 42 | 1.18 / 3.5 | 15 / 33 |
| | Riding pings, and helpers from 12 KB | 95 | 56 | 0.80 / 4.5 | 16 / 29 |
| 5, with ranges of 350,000 items, not 100,000 | As shipped | 113 | 62 | 0.57 / 3.0 | 9.0 / 20 |
| | Riding pings | 113 | 60 | 0.70 / 3.4 | 9.6 / 21 |
| | Helpers from 24 KB | 107 | 61 | 0.56 / 2.6 | 17 / 32 |
| 6, on G1 | As shipped | 114 | 63 | 0.56 / 3.0 | 12 / 38 |
| | Riding pings | 109 | 60 | 0.67 / 3.5 | 12 / 37 |
| | Helpers from 24 KB | 103 | 62 | 0.53 / 3.0 | 20 / 42 |

At 200,000 a second every variant of every run took 69 to 80 µs on the servers, and 35 to 40 in the client.

- **Riding pings were our best guess, and wrong.** A batch of reads wakes two servers: one to search, and one to [witness](read-latency.md#the-design). So we held the ping back, and sent the thread's next batch to the witness, with
  the ping in the same write. A reply that came first released it. That can halve the packets, and at 15,000 a second on a busy machine it saved the servers 11% in two turns of three. Here it saved 0 to 5 µs, for 0.1 ms on the median. Run 1 shows more only because its first row had most of the merge, we think.
- **Fewer threads in the client** save it up to a quarter, and the servers little, for 0.1 to 0.4 ms. The median has an aim and this CPU has none, so `threads` stays the user's choice.
- **Three query threads** cannot carry 200,000 a second: 150,570 calls failed. Four carried it, and saved nothing at half load.
- **Larger ranges** are the only change that shortened writes and cost nothing here, as [before](background-apply.md#tried-on-top-of-it). At 200,000 they took 30 / 56 ms, against 38 / 81 in the other quiet run. The default stays, since
  what they cost a split, a move and a cold range is still not measured.

## What is left, against the roofline

The aims were 360,000 a second with a query p99 within 10 ms, at 35 µs on the servers and 18 in the client, and writes of 5 / 15 ms at 108,000. **All are missed.** The highest such rate is about 200,000.

It is the servers' cores that end it: at 220,000 they use 16.7 of 18. The loops then get only 1.8 of their three, which is why writes take tens of milliseconds. One run, as above:

| At 220,000 | µs an operation | Bound, by estimate | What stands between |
|---|---|---|---|
| Searching | 14.5 | 4, a read-only prototype's | Cache misses. [The index alone](nearest-selection.md#what-is-left) takes twice the prototype's time, and here 18 busy cores share the memory. |
| Copying rows, encoding and sending | 20.6 | 6: one copy, a checksum and the kernel's copy of 19 KB | Three copies, of which the first and the kernel's wait for memory. [Dropping the second](search-cost.md#wrong-guesses) gains 0.1. |
| The rest of the query threads | 11.7 | 1 | Lookups, locks, tallies and parsing. None is over 1. |
| Applying, on three replicas | 8 | 1.5 | [Dependent misses](background-apply.md#the-roofline-of-a-move) |
| The rest of the loops and helpers, and the log | 9.6 | 1.5, a bare commit | Two entries for a move, and a dozen messages for an entry |
| Checkpoints and merges | 7.4 | 0.6 | Rows are written again by each merge. |
| The collector | 3.9 | | |
| **Servers** | **76** | **15** | |
| **The client's threads, and the bench's generator** | **26 and 4** | **9** | Receiving and framing 24%, starting a read 14%, ruling out repeats 13%, sending and waking 13% |

360,000 on 18 cores allows 50 µs with no core ever idle. The first two rows alone take the 35 that was the aim for everything, and 0.4.0 has the same two figures within a tenth. So no tuning reaches it. It needs
fewer cache lines for a search and fewer bytes for an answer, or more cores.

A write at half load waits for two pulses, two commits and a dozen turns of loops that are four fifths busy. Only 3 to 5% of a loop is still applying; sockets and waking are 12 to 20%, parsing and encoding 11 to 14%, and
about 60% is Raft, leases and steps, with no method above 2%. Larger ranges gave 9 ms. The lever that remains is [one entry for a move](anchors.md): a prototype that gave up guarantees took 2.5 ms for 7.0.

