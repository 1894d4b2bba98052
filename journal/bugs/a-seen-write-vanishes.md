# A write that a query had shown vanished with an old copy of a disk

**Found by** scripting histories against the [pair rule](../dead-peers.md). 0.4.0 did not have it.

**How it showed.** Of twelve servers, two replicas A and B are cut off together, and A's disk is copied. Six writes end as `outcome_unknown`, and a search shows them. Both servers die, and A returns on the copy.
It is confirmed, and a search shows none of the six.

**Cause.** The pair gate held back the acknowledgement. The entry was committed and applied before that.

## The options

| Option | |
|---|---|
| Hold each read until what it saw has passed the gate | Not built. Queries of busy ground would wait for writes, and each kind of read needs its own gate. |
| Record every pair all the time | Not built. Two servers that die together could then never start without each other, which the rule exists to allow. |
| Gate the home's entry, and let the home repeat the step | Not built. It adds no trip, but the ground loses a committed entry, and shows the loss for as long as the home is away. |
| Gate the commit, with the third's receipt going through the leader | Not built. With a one-way delay *d* and a sync *s*, a ground entry takes max(*s*, 2*d*) + 2*d*, where it took *s* + 2*d*. |
| **Gate the commit, with followers telling each other** | Chosen. It takes max(*s*, *d*) + 2*d*, with the same number of messages. |

No design is free. A replica may show an entry only after it has heard from outside the pair, and the leader may acknowledge only after every reader shows it. That is three one-way trips.

So Raft has a `CommitGate`. A ground write commits once a quorum has synced it, and either every voter has received it or the pair is recorded. A follower sends `RECEIVED` to the other follower before it syncs,
so the word travels while the disks work. Clusters of up to four servers have no gate.

## The cost

Nine simulated servers, 1,000 puts one at a time. Messages cost no processor time there.

| One way, ms | Sync, ms | Median write before, ms | After | Batches between servers for a write, before | After |
|---|---|---|---|---|---|
| 0.05 | 0.5 | 1.70 | 1.73 | 14.2 | 16.2 |
| 0.2 | 0.5 | 2.90 | 2.91 | 14.6 | 16.4 |
| 0.2 | 2 | 5.99 | 6.04 | 14.4 | 16.4 |
| 1 | 0.5 | 10.42 | 10.94 | 9.6 | 11.6 |
| 1 | 3 | 14.50 | 14.47 | 14.7 | 16.4 |

Three more costs are worked out, not measured:

- In a range that is short of a replica, only the leader knows that the pair is recorded. So the follower no longer commits by its own sync, and a write takes one more round trip.
- A pair is reported after two or three ticks without the third, and no longer when its lease has run out. Grants name entries that have been offered, so a longer wait would cost the other follower its lease.
- While no pair can be recorded, a new leader cannot commit a write that it has inherited, and so grants no lease. A leader therefore hands over only if it hears too few recorders, and not if they are merely unable to log.

## Homes show writes too

We had assumed that every read goes through the ground. But a home says by itself that an item is gone, as soon as it has logged the delete, and it counts logged puts. A get found no item, and after the old copy's return it found it again.

Gating a home's commits would make every write wait for a follower that may be fed only once a tick. So those answers wait instead, until all voters have received what the leader had applied, or the pair is recorded. A get that finds its item does not wait.
As on the ground, a third voter that stopped together with the other two does not speak for their home.

## What the change of timing uncovered

- **Moves made pairs.** As first written, the gate did not wait for a voter that is no reader, and a joining one is none. A server that rebooted beside a dead zone then waited. The gate now waits for both ends of a move.
- **The outage tests had lucky seeds.** We ran 36 cases, most of them new seeds of a site that is shut down or goes dark by zones. A server waited in 13 before this change, and in 23 with it. In the two that we traced, the silent voter
  had parted from the starting server, but the peers had stopped too soon to save that. The pair reports already had the parting. They are now asked too, and no server waits in any of the 36.
- **New fellow voters had not sighted each other** until their next beat, so a loss of power just after a move left a server waiting. They now do as they apply the change of members.

**Tests.** `HiddenWritesScenarioTest.aWriteThatWasSeenButNotAcknowledgedStays` asks the leader and the follower, and catches the mutations `pair-seen` and `pair-offer`. `aDeleteThatAGetHasShownStays` catches
`pair-home` and `stopped-home-third`. The seeds now demand that a put or patch which any read has shown is still there, or replaced, once the cluster is at rest.
