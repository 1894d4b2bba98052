# A recorder was an old copy too

**What happened.** Of five servers, A, B and a [recorder](../dead-peers.md) R are cut off and take writes. B dies, and the disks of A and R go back to the moment of the cut. R answered without the pair's report, A was confirmed, and 100 acknowledged writes were missing.

**What the running servers can know.** Their disks are the same if A, B and R simply lose power at the cut. So no rule can serve the one history and refuse the other. The same goes for two zones that die together, of which one returns.
By its documented rule 0.4.0 waits in both: no peer knows that B had parted from A, and under half of A's peers stopped with it. So healing that outage had widened the fault model, and it has to wait again.

**Fix.** A recorder counts as silent unless it is known to have outlived A's disk.

| Option | Result |
|---|---|
| Count only A's peers that stopped with it as silent | Rejected by argument. Most recorders are no peers of A, least of all those of its own zone. |
| Trust a recorder once its own disk is confirmed | Rejected by argument. One that shares no range with B is confirmed at once, and has still forgotten the report. |
| Trust only peers that saw A fall silent | Rejected by argument. In a large cluster the rest are a quorum, so two servers that die together would always wait. |
| **Also trust a server whose uptime exceeds the time for which A's peers have missed it** | Chosen. It takes two numbers in an answer to a starting server. |

The rule is waived where 0.4.0's limit already applied: B had parted from A, or the peers that saw A to its end lost power with it. The first version waived it only if *every* answering peer had stopped with A.
One server of 48 then waited after a plain loss of power. Now most must have, and none may have outlived it.

**Cost.** Two zones that die within about 2 s need `vouch --all` if only one returns: 3 of 3 scripted runs, on 9 to 24 servers. With 3 or 4 s between them they heal. Of twelve servers that lose power three at a time, 1.5 s apart,
one now waits in the one run of four that used to heal. The other outages of `OutageScenarioTest` are as before. Uptimes are compared with the slack for clock rates, so a server counts only if it had run, before A stopped, for a tenth of A's absence.

**Left.** A recorder that is restored with its memory keeps its uptime, and the writes are still lost. `theOnlyRecorderMayBeRestoredWithItsMemory` shows that, and that cluster version 2 loses none.
There the recorder is a sound server that merely hears nothing for some seconds, so it holds no evidence. The others could distrust a server that they had missed meanwhile, but the undone run may be as short as one sync. Only trusting no recorder
closes it, and then two servers that die together always need `vouch`, as in 0.4.0.

By argument, with no test: A's absence is underestimated if the clocks of all its running peers stood still.

**Tests.** `HiddenWritesScenarioTest.theOnlyRecorderMayBeAnOldCopyToo` and `aWholeZoneOfRecordersMayBeOldCopies`.
