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

A model of three servers with real streams, Raft and frames (`StreamsTest`) holds each commit to what the disks have at that moment. It and the simulator found no unsafe history. Three conditions that had been written as rules turned out to follow from the
others, since no mutation of them could be caught. The scenarios found three faults of timing.

- A steady leader kept its choice of whether to sync first for a whole tick. It now looks with each entry.
- A tick's records counted as one message in a follower's window, so a slow follower got thousands of small ones where it used to get a few large. Each now counts.
- A leader at a shut gate [never handed over](bugs/a-shut-gate-waited-for-a-silent-reader.md). That was an old bug.
