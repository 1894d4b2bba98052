# A recorder was an old copy too

**What happened.** Of five servers, A, B and a [recorder](../dead-peers.md) R are cut off and take writes. B dies, and the disks of A and R go back to the moment of the cut. R answered without the pair's report, A was confirmed, and 100 acknowledged writes were missing.

**What the running servers can know.** Their disks are the same if A, B and R simply lose power at the cut. So no rule can serve the one history and refuse the other. The same goes for two zones that die together, of which one returns.
By its documented rule 0.4.0 waits in both: no peer knows that B had parted from A, and under half of A's peers stopped with it. So healing that outage had widened the fault model, and it has to wait again.

**First fix** (cec2031f). A recorder counts as silent unless it is known to have outlived A's disk.

| Option | Result |
|---|---|
| Count only A's peers that stopped with it as silent | Rejected by argument. Most recorders are no peers of A, least of all those of its own zone. |
| Trust a recorder once its own disk is confirmed | Rejected by argument. One that shares no range with B is confirmed at once, and has still forgotten the report. |
| Trust only peers that saw A fall silent | Rejected by argument. In a large cluster the rest are a quorum, so two servers that die together would always wait. |
| **Also trust a server whose uptime exceeds the time for which A's peers have missed it** | Chosen at first. It takes two numbers in an answer to a starting server. |

The rule is waived where 0.4.0's limit already applied: B had parted from A, or the peers that saw A to its end lost power with it. The first version waived it only if *every* answering peer had stopped with A.
One server of 48 then waited after a plain loss of power. Now most must have, and none may have outlived it.

**Cost.** Two zones that die within about 2 s need `vouch --all` if only one returns: 3 of 3 scripted runs, on 9 to 24 servers. With 3 or 4 s between them they heal. Of twelve servers that lose power three at a time, 1.5 s apart,
one now waits in the one run of four that used to heal. The other outages of `OutageScenarioTest` are as before. Uptimes are compared with the slack for clock rates, so a server counts only if it had run, before A stopped, for a tenth of A's absence.

**What that left.** A recorder that is restored with its memory keeps its uptime, and the writes were still lost, while cluster version 2 lost none. 0.4.0's guarantees name such a machine, so it could not be ruled out.

**Fix** (89327282). The lack of a report confirms no disk. The cluster's word counts only in the two cases of 0.4.0's limit: the silent voters had parted from A, or most of A's peers that answer lost power with it.
The uptimes and the rule on a third voter that stopped with A became needless, and are gone. **One of two servers that die within about 2 s needs `vouch` again**, as in 0.4.0.
A second model [tried to keep that outage healing](../fault-model.md#two-that-die-together), and could not.

**A second loss, found by that review.** A parting was believed on the word of any report. Zone C is cut off, zone B later, and zone A's disks are copied. B returns, takes writes with A and dies, and A's zone is restored.
The copies still knew of the parting, and confirmed each other. Cluster version 2 waits. Two conditions end it (a58c016e), and each has a form of the history that only it refuses:

- Some peer must have a current sighting. Otherwise the first condition of the stated limit was not needed for a loss.
- A's own zone counts as silent, since a zone's disks are the likeliest to be restored together.

The first cost too much at once. With zones going dark 3 or 4 s apart, two or three of twelve servers waited in 4 of 6 runs, because recorders kept the last zone beating after its peers were dead.
Now only a peer's answer lets a server beat. With one server dead, in each zone in turn, on 6, 9 and 12 servers:

| Seconds between the zones | 0.5 | 1 | 1.5 | 2 | 2.5 | 3 | 4 |
|---|---|---|---|---|---|---|---|
| Runs of 9 in which some server waited | 0 | 0 | 3 | 3 | 1 | 0 | 0 |

The dead server was in the middle zone in all seven.

On real processes, one run each on a busy machine, these healed unaided: zones going dark 4 s apart on 9 and 12 servers, the same with SIGTERM, a dead zone after a loss of power of 12, and two servers or two zones dying 4 s apart.
With two of nine dying 0.5 s apart, 34% of searches and 51% of writes failed for as long as the other stayed dead. With a zone and one more server, `vouch --all` ended the wait. No answer was wrong.

**Left.** Each outage that heals and did not in 0.4.0 has a twin that loses writes, if enough machines are set back. All four conditions of the limit hold in them, once "away" is read as "away or set back too". 0.4.0 needed that reading as well:

| History | Cluster version 2 | Now |
|---|---|---|
| Zone C loses power as zone A is copied. A and B go on. B dies, A is restored, and C returns. | Loses on 6, 9 and 24 servers, and waits on 12 | Loses on all four. It is the twin of a loss of power that leaves a zone dead. |
| The second loss above, with old copies in two zones, one of which saw A to its end | Not run | Loses, by argument. It is the twin of power that fades. |

Both were later closed, by making their twins wait: [a restored zone](a-restored-zone-confirmed-itself.md), [old copies in two zones](old-copies-in-two-zones.md).

**Tests.** `HiddenWritesScenarioTest.theOnlyRecorderMayBeAnOldCopyToo`, `theOnlyRecorderMayBeRestoredWithItsMemory`, `aWholeZoneOfRecordersMayBeOldCopies` and `aPartingThatOnlyOldCopiesKnowOfConfirmsNothing`.
