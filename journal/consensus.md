# Consensus: our own Raft, as a state machine without I/O

## The problem

A server holds hundreds of Raft groups on one thread and one synced log, moves replicas through learners and joint
configurations, and has to run inside a deterministic simulator.

## Libraries that were tried

Three JVMs of two cores each, loopback, real `fdatasync` (about 0.2 ms), 150-byte entries and an empty state machine. Each row
is the best of one to four runs on a noisy machine. CPU is summed over the three nodes.

| Library | Groups | Threads | Idle, % of a core | Entries/s | CPU µs/entry | p50 / p99 ms at 2,000/s |
|---|---|---|---|---|---|---|
| MicroRaft 0.9 | 1 | 22 | 0.4 | 823k | 1.8 | 0.69 / 1.3 |
| | 100 | 22 | 0.8 | 1,014k | 3.1 | 0.72 / 1.6 |
| | 500 | 22 | 1.4 | 545k | 6.1 | 0.66 / 1.2 |
| SOFA-JRaft 1.4.1 | 1 | 77 | 1.2 | 726k | 4.1 | 0.84 / 3.7 |
| | 100 | 818 | 10.5 | 153k | 31 | 1.1 / 3.2 |
| | 500 | 3,283 | 41 | 33k | 161 | 2.0 / 32 |
| Apache Ratis 3.3.0 | 1 | 51 | 1.6 | 14k | 211 | 3.2 / 50 |
| | 100 | 1,030 | 15 | 3.8k | 1,685 | 2.4 / 106 |
| | 500 | 3,557 | 67 | 2.6k | 2,385 | 87 / 741 |

JRaft and Ratis spend five to seven threads on a group and cannot be simulated. (Ratis's single-group figure was never
explained, and may be our set-up.) MicroRaft has the right shape, but diverged in 67 of 3,000 seeded fault runs and stuck in 12,
has no joint configurations, and cannot keep its log for a learner. Taking it meant owning a fork.

Ours, with three replicas in one thread and **no network, encoding or disk**, costs 0.6 µs for an entry sent alone, 0.08 µs in
batches of 100, and 0.24 µs for an idle tick with its heartbeats. That cannot be set beside the table. It only shows that the
state machine is not where a write's time goes.

## Choices

- **Members change on append.** On apply, a replica two changes behind can win with a majority that meets no other. The price is
  rolling back on truncation, and letting a removed voter campaign until its removal is known to be committed.
- **A heartbeat names the entry that it follows**, like an empty append, and its reply says how much is synced. So one exchange
  finds a lost append, repeats a lost acknowledgement and ends a probe, and nothing needs a retransmission timer. That reply
  never waits for the disk, so a slow disk costs no election.
- **A commit notice draws no reply.** Readers must apply before a write is acknowledged, so commits are sent at once, unless the follower can tell by itself ([packets.md](packets.md)). A follower
  remembers a commit index that is ahead of its log, so one notice is enough.
- **Outstanding writes are lowered when the log is cut**, instead of being tagged with a term. A late sync then vouches for exactly
  the entries that survive.
- **Replay treats a logged change as an append.** A checkpoint may be newer than the changes read after it, and may come from a
  snapshot that abandoned their history. A change counts only if it joins on by index and term.
- **Candidates ask again each tick.** Otherwise a voter whose loyalty ends one tick later costs a whole time-out. Ten ticks leave
  only six distinct time-outs, so of two pre-candidates that meet, the lesser waits two ticks, once. After a split vote the
  greater tries again within three.
- **Leases rest on confirmed rounds, not on loyalty.** A late order to campaign can elect a leader at any time, but the old one
  then confirms nothing. Giving up a transfer also starts a new round, which makes the target ignore the order.

## What the simulation found

`SimulationTest` runs five replicas through crashes that lose unsynced writes, stalled disks, one-way cuts, lost, repeated and late
messages, snapshots, transfers and changes of members. It checks that applied histories agree, that a term has one leader, that a
confirmed read is fresh, and that every member advances once the faults stop. `-Draft.seeds=N` sets the number of runs.

One wrong guess: that a sole voter could lead at once if it sent nothing until its term was synced. 2,000 seeds agreed. In 7 of
100,000 it crashed, forgot the term, and voted for another replica in that same term. No entry was at risk, but the cluster map
names leaders by term. It now waits for its sync (a3740d2), and 100,000 seeds pass, with 57 million entries committed.

Each rule was then taken out in turn:

| Rule removed | Runs that fail, of 2,000 | Otherwise caught by |
|---|---|---|
| A majority is more than half | 762 | |
| A follower acknowledges only what is synced | 247 | |
| A removed voter may campaign | 109 | |
| The leader counts itself only when synced | 108 | |
| A round needs a quorum's replies | 76 | |
| A joint configuration needs both majorities | 70 | |
| A candidate wins only when its term is synced | 15 | |
| A vote waits for the sync | 4 | |
| Requests for votes wait for the sync | 0 | `requestsForVotesWaitForTheSync` |
| No acknowledgement in an unsynced term | 0 | `nothingIsAcknowledgedInATermThatIsNotSynced` |
| An old term's entry commits only with a new one | 0 | `anEarlierTermsEntryCommitsOnlyWithOneOfThisTerm` |
| Outstanding writes are lowered on a cut | 0 | `anOldSyncDoesNotVouchForTheEntryThatReplacedItsOwn` |
| A snapshot's base is no acknowledgement | 0 | `aSnapshotFromALaterTermIsNoAcknowledgementToAnOldLeader` |

Random faults miss five of thirteen, so the scripts are not redundant. The first script for late syncs also passed without its rule,
because the wait for the term hid it. It took a second one, with the term in a write of its own.

Other systems' faults, and the test for each, are in [known-bugs.md](known-bugs.md).
