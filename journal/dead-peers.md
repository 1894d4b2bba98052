# Starting without a peer that stays dead

The cluster's word no longer confirms any disk: see [a restored zone](bugs/a-restored-zone-confirmed-itself.md). Pair reports remain, as a gate and as proof.

## The problem

A starting server must show that its disk is [no old copy](old-disks.md). In 0.4.0 only its peers could show that, and ordinary outages left sound servers
waiting for good. On real processes, with every range keeping two running replicas:

| Outage | Searches failing | Why the peers could not tell |
|---|---|---|
| Three zones lose power 4 s apart, and one server of nine stays dead | 30 to 35% | The first zone's sightings are too old, so no majority of the peers is current. |
| All twelve lose power, and a zone stays dead | 88 to 93% | A server's peers are in the other two zones, so one zone is half of them. |
| Two of nine die 0.5 s apart, and one returns | 8 to 13% | It looks the same as the two being cut off together, and going on. |

The third is the hard one. Call the returning server A, the dead one B, and the third replica C. In one history A and B die at t. In the other they are cut off at t, A's disk is
copied, they acknowledge writes, they die, and A is set back. Every running disk is the same in both. No rule that only looks at evidence can heal the first and refuse the second.
The second history has to be made impossible.

In the end that failed, since the servers that forbid it [can be set back too](bugs/a-recorder-was-an-old-copy-too.md). The first two outages heal, and the third needs `vouch`.

## The options

None but the last was built. The others were rejected by argument.

| Option | Why not |
|---|---|
| Ask for fewer current sightings | It passes the second history above. |
| Confirm unless A and the silent servers hold a majority of both a home and some ground, and have the planner keep those apart | With a zone dead, every home and every ground range of A has a silent voter, so it fails where it matters most. It would also cost the planner locality. |
| A server stops acknowledging when a quorum has not seen its beat for a while | There is always a window before the timer runs out. The quorum of the cluster is such a timer, and its window is 6 s. |
| Commit no entry without the third replica, unless that has been reported | Exact, and needs only the peers. But homes would wait for their slowest replica, and they send it entries only once a tick. |
| In a degraded range, tell outsiders of every sync before acknowledging it | It decides every case, but adds a round trip to each write just when the cluster is short of servers. |
| Keep the count of syncs outside the disk, for as long as the machine runs | It does nothing for a loss of power, which all three outages are. |
| **Report to a quorum before acknowledging ground writes without the third replica** | Chosen. |

## Why the chosen one is cheap

A ground leader already waits until every reader has applied an entry, because of read leases. So in calm every acknowledged write is on all three ground replicas, and its entry names the
counts of the home's disks. The evidence was there; nobody asked for it. Only a leader that stops waiting for a replica has to say so, and it says it once for each partner, not for each write. The
argument is in the comment of the package `server.rollback`.

- **A sample of recorders.** Reporting to the whole cluster would make each restart cost messages at every server. So reports go to 15 servers, five in each zone. If too few of those answer for
  a second, they go to all, or the gate would stop writes that the quorum of the cluster allows.
- **The sample drew all gossip.** As first landed, a recorder's acknowledgement made it a contact for the quorum's gossip, for good. Among 255 idle servers the control leader then got 48 such calls a second, not 6, and
  `SlowControlScenarioTest` failed. Acknowledgements now make no contact, and servers that are kept for the control range are no recorders.
  Two attempts to test the first change by itself, among 150 idle servers, passed without it too, and were dropped: it only takes the 15 busiest from about 2.3 times the mean to 1.8. `RollbackCostScenarioTest` now looks at the contacts themselves.
- **A leader that reaches too few servers itself** still has a quorum at second hand, and used to serve. It now hands over to its partner after 2 s.
- **Only servers that the disk knew count as answering.** This came from trying to refute the rule, not from a test. A recorder that is replaced by an empty disk would otherwise turn a silent quorum into a minority.
- **A server that stops in good order parts from all its voters.** We first meant to let its last count confirm the disk outright. But a copy of a stopped disk is the commonest backup, and three servers would then pass it after two of them had gone on.
- **A dead watcher that holds no replica is not counted.** It could have come back and gone on only while those that answer were without power, which the limit already has.

We wanted one rule in place of the three, and did not get it in the code. Up to four servers may go on as two, so no report can be demanded there, and a cluster with half its servers away has no
quorum to answer. What the peers know is still needed for those, and it confirms most starts without asking anyone else.

## What the limit is now

One side of it is narrower: above four servers, two that go on while the rest lose power can acknowledge nothing, unless their range was already degraded.

As first landed, another side was wider. "Those that answer lost power at that moment" had needed over half of the peers, and now needed only those that were still in touch, however few. That was meant
for a gradual loss of power. A review scripted five histories. In each, A returns on an old copy and B stays dead. All five waited at cluster version 2, and lost writes under the new rule:

| History | Acknowledged writes missing | Cause | Change |
|---|---|---|---|
| A zone loses power, later all but A and B do, and those two go on | 20 | A report that no recorder had outlived did not count. | It lapses only if every peer that answers stopped with A. |
| Of five servers, A, B and a recorder are cut off. The recorder alone loses power. | 60 | Likewise | Likewise |
| The same, just after the recorder has acknowledged the report | 60 | It acknowledged from memory, and saved with its next checkpoint. | It syncs a new pair first. |
| A, B and C are cut off and lose power. C has a slow disk. | 6 | The gate counts an entry that C has applied, and C had not synced it. | A third that stopped with A does not count, unless most peers that answer did too, or B had parted. |
| The same, and C is set back too | 80 | C answered, and knew nothing. | Likewise |

A sixth came from trying to write down what was left. Two of four holders go on, with no report, and die. A fifth then gets a replica, and the old copy was confirmed because no report named it.
Each beat now logs whether reports were required, and only such a disk may ask the cluster.

We did not make the gate wait for C's sync. Every write would then wait for the slowest disk, or every range would always be a pair.

The changes have a price. With three zones going dark 1 to 4.4 s apart on 6, 9 and 12 servers, one server waited in 2 of 24 runs, both at 2.2 s. With twelve going three at a time, 1.5 s apart, some wait in three of four runs.
Those are the first and the fourth history with a sound disk. And a recorder that is waiting or full no longer helps to make the quorum for a new pair.

One difference from 0.4.0 is forced. It needed over half of all peers to have lost power with A. A dead zone is half of them, so the count is now among those that answer.

### Three gaps that were first only argued

Each was then scripted, again with the old copy, the cut and the dead peer.

| History | Result | Change |
|---|---|---|
| A has heard that the cluster has grown past four holders, and B has not, so B reports no pair | 80 acknowledged writes missing | Every batch carries a fingerprint of the sender's recorders. A beat logs it only if all voters in touch agree. |
| Of nine servers, the three that recorded the pair die one by one, and their replicas are replaced while A is down | 80 missing | The cluster's word counts only if the recorders are those of the disk's last beat. |
| A conflict rests on a write that was never acknowledged | Cannot happen | None. A home runs one write of an item at a time, and a new leader first finishes those that are pending. So the conflict waits for the earlier write's gate. |

Comparing the disk's holders with today's would not have closed the first, since those are equal there. The other way to close it was to stop a pair's writes while its two
servers disagree. We did not build that: with the control range down they may disagree for long, and a start that waits is cheaper than writes that stop.

The fingerprint is not compared if all peers that answer lost power with A. Such a start may have no map, and then counts every listed server as a holder. One spare server would
make the control range's own servers wait for good. That case is inside the stated limit.

The price is six bytes in each batch, and one more reason to wait: the holders changed while A was down, or in its last second or two.

### What is still open

- A write that was seen, but never acknowledged, could be lost, since the gate held back only the acknowledgement. It [now holds back the commit](bugs/a-seen-write-vanishes.md).
- **A recorder that cannot write at all.** With a zone of six servers dead, a new pair needs all four others, and one such server stops writes to ranges that it has no part in. One that is only below
  its reserve still records. An acknowledgement from memory lost 60 writes above. A smaller quorum would make A and a dead zone one, so that no server could restart beside a dead zone.
- A recorder that was set back too made the cluster lose writes. So the lack of a report [now confirms nothing by itself](bugs/a-recorder-was-an-old-copy-too.md).
- By argument, with no test: the holders change after the copy and then change back, so that the fingerprints agree. Or the receipt of a write that changed nothing is lost with the copy, and a duplicate of that write, still in the network, then takes effect.

## What still waits

| Case | The history that looks the same |
|---|---|
| A and B die within 2 s of each other, and the site does not lose power with them | They are cut off instead, and their recorders are set back with A. |
| A range had been acknowledging without C, and not all peers stop with A and B | They acknowledge under the report that they already have. With `reads.followers=0` every busy range is in that state. |
| A and the silent servers are a quorum, as two of three or four are | They record each other's reports. |
| The power fades, and they are a quorum with A's zone | That zone records the reports, and is set back with A. |
| The holders have changed since A's last beat | Those that recorded its pair have left, or B counted other holders. |
| Some other ground has two silent voters, and A's peers run on | A's home sent a write there, and only those two have the hearsay. |

The second is not rare on a starved machine, where leaders often stop waiting for a slow reader: `meander check` met it with six servers on three cores. The error now says so.

A range that had just moved to A was one more case: A named its dead voter only with the next beat. It now does at once.

Each needs the peers' evidence to be missing too. One `meander vouch --all` ends them.

## Hearsay no longer floods

A server used to pass on all that it had heard to every peer that got entries, so each batch approached a vector clock. Now the counts ride in the one entry that rests on them.

| Bytes of hearsay between peers, for each write | 12 servers | 24 | 48 | 96 |
|---|---|---|---|---|
| 0.4.0, with 200 moves a second for each server | 563 | | 1,858 | 3,580 |
| Now, with one put at a time, so nothing is shared | | 271 | | 286 |

The loads differ, so only the trends compare. The first version also logged the hearsay with each entry. That failed `GoodputScenarioTest`, where a slowed server then needed over 16 s to catch up, so it is taken out
before logging: the batch of the log has it once.

A restart used to greet every server of which it had hearsay, and each changed its witness token: 48 of 48. Now it greets them only if no peer has run throughout, and only fellow voters change tokens: 6 of 48.
A start of the whole cluster still greets between all pairs, and so does a start with a silent voter that its peers cannot account for.

## Tests

`OutageScenarioTest` has the outages, on 3 to 48 servers. `HiddenWritesScenarioTest` plays the second history in random forms on 5 to 24 servers; 500 seeds of it lost no write, and its scripted cases or the unit tests catch the
removal of each condition. `RollbackCostScenarioTest` bounds the costs. The seeds have the fault `SITE_OUTAGE`, and `meander check` has `zone-stays-down`, `fading-power` and `zone-and-one`.
