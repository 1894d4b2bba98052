# Streams

## The problem

At 23,000 writes a second, a write's median was 12 ms, where a [stand-alone model](carrying-appends.md) with the same two commits took 1.6. The loops were nine tenths busy. No method had over 2% of their time: an entry visited its replicas 10 to 17 times,
and each visit went through some twenty cold objects. [Leaving visits out](carrying-appends.md#what-was-built) had only moved the cache misses to the next one. So the steady path had to stop touching those objects.

## The design

The notes of `range.stream` have the rules. These were the choices.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What does a counter say? | A span of record numbers, of which it is true by itself | A high-water mark with a list of exceptions. A lost frame would lose the exceptions and keep the mark, so both ends would have to agree on resets. |
| How does a range join and leave? | Each replica by itself, with no word to anyone. A record or a number stands for one Raft message, and whoever is not steady takes it as that. | A handshake for each range. It would have been a second protocol, with its own races. |
| When does Raft catch up? | Any other use of it first takes the steady numbers back, so at least each tick | A list of events that end the steady state. One that is forgotten gives a wrong answer, where this only costs time. |
| When is a count written? | When Raft would have written its message | In advance, with the entry. That needs an argument of its own, and the sync has to visit the range anyway. |
| What is logged? | The log's old record without the vote, so that all replicas log the same bytes | A new format. Old folders and `recover` would have needed two readers. |
| Entries | Go into Raft's log at once | A ring of their own. Applying, checkpoints and snapshots all read that log, and it is a ring already. |

The pair gate, offers and syncing before sending all work on the stream, so large clusters use it too. What needs the gate's judgement, such as a missing voter, is left to Raft.

Because a count is only shorthand, the simulator can spell it out for the tests that censor single messages, and none of those had to change.

## What the tests found

A model of three servers with real streams, Raft and frames (`StreamsTest`) holds each commit to what the disks have at that moment. It and the simulator found no unsafe history. No mutation of three of the conditions could be caught. Two follow from the
others, and the third, a leader's check of a count's term, matters only when the members change. The scenarios found three faults of timing.

- A steady leader kept its choice of whether to sync first for a whole tick. It now looks with each entry.
- A tick's records counted as one message in a follower's window, so a slow follower got thousands of small ones where it used to get a few large. Each now counts.
- A leader at a shut gate [never handed over](bugs/a-shut-gate-waited-for-a-silent-reader.md). That was an old bug.

Other scenarios failed because the timing was new, and most of them also fail without streams once their seeds are shifted. One of them is a real weakness: at the start of an overload, no late write may finish for three seconds, and a queue takes that for a failure and
admits all. It showed in one of five seeds, with streams or without.

## Each change by itself

The busy scene on an idle machine of 32 cores: three servers on 18, 6 million items, the peak mix. Switches changed within one cluster every 5 s, in the order of the rows, twice in each of three clusters. These are a write's medians in ms at 108,000 operations
a second, of which 23,000 are writes. Later phases were warmer, which favours the lower rows. The first six rows have no pulse, nor has the last.

| | First cluster | Second, which lost 360 s to its host | Third |
|---|---|---|---|
| **Streams** | 10.3, 7.8 | 13.5, 13.0 | **6.0, 5.8** |
| Raft's messages | 12.7, 9.7 | 12.5, 12.0 | 8.3, 6.9 |
| Streams, and what other threads hand to the loop runs ahead of its round | 9.5, 7.1 | 11.0, 11.2 | 5.5, 5.2 |
| That, and the loop polls for 0.1 ms before it sleeps | 9.2, 5.8 | 17.8, 7.9 | 6.2, 4.5 |
| Not polling, but short time slices for the loop, the log and the helpers | 11.0, 5.9 | 33.8, 10.2 | 5.6, 4.8 |
| The loop, the log and the helpers all poll | 8.8, 6.0 | 11.8, 8.1 | 5.9, 4.9 |
| **Streams, and the pulse while entries take 6 ms: the product** | 8.0, 6.1 | 13.6, 9.2 | **5.8, 5.1** |
| The fourth row, with a core for each loop alone | 5.8, 5.1 | 6.9, 7.2 | 4.4, 4.3 |
| A sync, in the first row | 0.56, 0.51 | 0.98, 0.90 | 0.44, 0.45 |

In the two sound clusters streams take 16 to 28% off a write, and the loops make a quarter to a half more passes. In the third cluster the servers took 97 to 99 µs an operation with them and 99 to 102 without. The p99 stayed at 14 to 20 ms.
**The target of 3 ms is missed.**

At 260,000 a second streams gain nothing that shows. The loops then run for half of the time, and wait for a core for three tenths.

| A write's median, ms | First cluster | Second |
|---|---|---|
| Streams | 96, 61 | 95, 89 |
| Raft's messages; one of these phases had 7 failed calls | 58, 81 | 65, 71 |
| **Streams and the pulse** | **54, 73** | **58, 53** |
| Streams, other threads' tasks first, and short slices | 55, 75 | 57, 64 |

The first phase of each cluster came straight after the warm-up, and was the slowest.

**The pulse stayed, for slow entries,** [until later](a-writes-timeline.md). We suspected that it kept itself on, by making entries slow. It does not: on a saturated loop at 23,000 writes a second, the medians were 15, 25 and 15 ms with it, and 14, 23 and 15 without. At 260,000 operations it was ahead in
three of four turns. So its removal was committed and reverted. Proposing only when the last sync has ended lost, with 30, 17 and 15 ms.

## What stands between this and 3 ms

The loops' time, in µs a write over three servers, at 23,000 writes a second. The runs differ in cores and queries, and the profiler slowed all three, so compare shares.

| | Before, on 12 cores | Streams, on 6 | Streams, on 18, with steps in bundles; it lost 500 s to its host |
|---|---|---|---|
| Raft, streams, replicas, leases and their encoding | 25.8 | 14.5 | 15.2 |
| Homes, steps and relayed sync counts | 23.7 | 19.4 | 17.2 |
| A batch's header, calls, Netty, handing to the log | 14.2 | 12.2 | 10.6 |
| The kernel | 14.0 | 9.8 | 16.2 |
| Applying on the loop, and handing over to helpers | 9.0 | 6.7 | 5.8 |
| Ticks and the rest | 6.5 | 4.8 | 6.0 |
| **All** | **93** | **68** | **71** |

Raft's share fell from 28% to 21%. What is left of it is mostly the short turn that applies and completes an entry.

1. **A write takes about ten passes of some loop, and two syncs.** A pass takes 0.2 ms, and a write waits for the rest of one pass and then for the end of its own. With syncs of 0.45 ms that is about 4 ms.
2. **A sync is 0.4 to 0.5 ms here.** The model too took 3.8 ms beside queries with such syncs.
3. **A loop that keeps its core is the largest lever left.** It was the best row in all six turns, and held up when the host did not. It needs a rule for servers that share cores.
4. **At saturation the cores are the limit,** and most of their time goes to searches. Waiting for helpers and locks is under 2% of the loops' time.

Thin load and the stadium have not been timed with streams on and off. The loop syncing by itself was not tried: a stuck disk would then stop the server that is meant to hand over.

## Wrong guesses

- That counts would save more than one message for each range would. Once a range's numbers are in one object, the look-up is the cost in both. Counts save bytes.
- That the loop's saved time would show as CPU. It makes more passes instead.
- That the loops at saturation waited for helpers, or for searches' locks.
