# Pledges: one sign of life and one renewal for all the ranges of two servers

The code calls a pledge an **epoch** (`LocalEpoch`, and `PeerEpoch` at the other end), and breaking it, ending it. The rules and the
argument as they stand are in `server/lease/package-info.java`; [stopped-clocks.md](stopped-clocks.md) adds the sixth rule.

## The problem

- On saturated one-core machines hot ranges kept losing their leaders, so they could not be moved ([scale.md](scale.md)). In
  the simulator, stalls of up to 0.4 s set off an election in five runs of five.
- An idle server with 500 replicas used 4 to 5% of a core, on a heartbeat and a lease renewal for each, five times a second.

Longer timers would cure both, but a failover took an election **plus** a lease, and had to stay under 3 s.

## Options

| Option | |
|---|---|
| Longer election and lease alone | 0.8 s and 1.8 s add up to 3 s, and were not enough on the slow machines. |
| Judge a leader by any traffic from its server | A server can be alive while its replica has stepped down or restarted. Needs a way to take the word back. |
| For each pair, a list of sleeping ranges, with revocations repeated until acknowledged | Each write wakes and re-lists a range, over a channel that loses and reorders. Not built. |
| For each pair, one epoch; any revocation changes it | Chosen. Safety rests on one number, and writes revoke nothing. A change costs the pair's ranges one heartbeat and one ask each, which is what they used to pay five times a second. |

## The rules

A server's **pledge** to a peer is a random epoch. Every batch carries it, with the sender's clock and an echo of the last
clock heard from the receiver. So an echo of *t* under epoch *e* proves that *e* was unbroken at some time after *t*.

1. A replica that names *e* in a heartbeat, a reply or a grant breaks it before sending anything in another term or role.
2. A leader also breaks it before proposing a new descriptor or new members, and before it stops counting a standing grant.
3. A follower renews a standing grant from an echo only while it is still in the grant's term, and accepts no grant of another.
4. A leader renews its own lease from *t* only if a quorum has echoed *t* under epochs named in this term.
5. A vote says how long ago the voter last backed a lease: by leading, echoing, hearing a heartbeat, taking a lease, or
   being created or restarted. A new leader waits out a term from the latest such moment among itself and its voters.

## Why a lease is still safe

A lease that runs from *t* needs three things.

**A quorum was still in the term after *t*.** For a follower's, that is the leader, by its echo and rule 1, and the follower, by
rule 3. A grant stands only where those two are a quorum, and rule 2 ends it before the members change. For the leader's own
it is rule 4.

**The leader waits for it.** An echo is of a batch that the leader has received, so the lease ends no later than a term after
the last batch under that epoch, which is how `LeaseGrantor` counts it. A standing grant keeps its first index, so every later entry
waits for the holder's report. Rule 2 keeps a holder that was given up from being revived. It also ends the grant before a
split is proposed, since the parts' leaders know nothing of the parent's pledges.

**Later leaders wait for it.** Their voters meet that quorum in some replica, which backed the lease at or after *t* and before
it voted, and says so by rule 5. If the members have changed so far that the two do not meet, the candidate itself has heard a
leader that was elected after *t*, or was created later. Ages are shortened by the 5% that clocks may differ.

Nothing here depends on a tick, a time-out or the allowance for lateness. Those decide only when an election is tried.

Each server keeps one pledge per peer that it talks to, and each replica one tie per follower, or one to its leader. An idle
server sends one batch per 0.3 s to each server that it shares a range with, however many ranges that is.

## What it gave

Rule 5 makes a failover cost the longer of election and lease, not their sum. So the election went from 0.5 to 1 s, with up to
0.7 s more for a server that has lately been late, and the lease from 1.2 to 2 s.

| | Before (parent of 840bbae) | After |
|---|---|---|
| Idle, % of a core (`bench/measure idle`, shared machine) | 5.5 with 384 replicas | 1.55 with 553 |
| Batches a second from one idle server to another (simulated) | 15.3 | 3.5 |
| Runs of five with an election, as a server stalls again and again for up to 0.4 / 1.3 / 1.6 s (simulated) | 5 / 5 / 5 | 0 / 0 / 1 |
| Longest write when a server is frozen / killed, s (`bench/measure faults` at 3,000 a second, one run) | 2.05 / 1.75 | 2.26 / 2.24 |

With five replicas the same server used 2.05% in its first minute, while it was still compiling. What is left is mostly
not the ranges.

The prices: a dead **follower** holds up writes for 2.1 s where it was 1.3. A server that dies within 10 s of being late may be
replaced after its followers' leases have ended, so queries can wait up to about half a second. A leader that can send but not
receive is replaced after two time-outs and then waited out, in about 4.5 s. These three are worked out, not measured.

## What went wrong

- **The first guess was that a server's own stalls deposed its leaders.** They could not: the next tick is scheduled by the last,
  so a stall is one tick. What was missing was time.
- **Handing over from a stuck disk passed ranges round** among three equally slow ones. Now only to a peer whose syncs are quick.
- **A handover began the wait for a dead reader anew**, since a live old leader has backed leases until that moment. With the planner
  shuffling leaders after the loss of a zone, the surge model held writes for 6 s and refused 1,405. A leader now keeps a range
  while a reader is overdue: 3.8 s, and none refused. That is still over 3 s, on servers that were then full. With split votes
  made cheaper, among other changes, it was 3.2 s.
- **An idle range slept through the end of a lease** shorter than its server's setting (8983e57).

## Checks

`LeaseCheck` looks into all servers every 70 ms, so a wrong lease needs no query to be caught. It raised the catches of
`inherited-grants` from 3 in 200 seeds to 99. On 66a13ef, 1,500 new seeds (from 20,001) passed.

| Rule taken out by `sim/mutate` | Caught by |
|---|---|
| `broken-pledge` (1), `standing-split` (2), `own-lease` (4), `echo-backing` and `voter-backing` (5), `echo-boot` | `LeaseScenarioTest`. 200 seeds missed `echo-boot`; they were not tried on the others. |
| `standing-grant`: the leader counts no renewals | 64 of 200 seeds |
| `expired-grant` and `steady-grant` (2), `standing-term` and `grant-term` (3), `birth-backing` (5), and `pair-quorum`: a grant stands between two of five voters | `LeaseScenarioTest`, each in at least four of its six seeds |

Four lines can be taken out, one at a time, and neither those scenarios nor 300 seeds notice. They stay, since the proof uses them. `LeaseTest` and
`LeaseRulesScenarioTest` now watch what each line sends, and catch `standing-members`, `leader-backing`, `heartbeat-backing` and `holder-backing`.

| Line | What hides its absence, by reading |
|---|---|
| Breaking the pledges when the members change | A move first logs its intent, which breaks them, and no grant stands until the move ends. |
| Backing by leading, by hearing a heartbeat, or by taking a lease | The replica's pledge records the last batch from that server, which is as late. They matter only while a pledge that another range broke has yet to be made again. |

The first script for `grant-term` showed nothing, twice. The follower gave up its leader before its lease ran low, so it never asked.
Then the successor took a late grant too, and so waited long enough by accident.
