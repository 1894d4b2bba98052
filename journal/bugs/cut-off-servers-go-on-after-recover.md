# Servers that were only cut off went on serving after `recover` had given them up

**Fixed** for half or less of a cluster of five or more, unless the rest is one zone of three or more. **Open** otherwise, with no fix possible within the promises.

**Found by** a model reading the code, and shown on real processes by a model testing the operator's tools.

**How it showed.** Two servers and a gateway were cut off, and the operator recovered the other side. The two answered with replaced values, and saved writes that were gone when the cut healed.

**Cause.** They are a majority of their old ranges, and learnt that they were given up only from a server that they could reach.

**Fix.** A server may lead a range only under a `MembershipLease`: within 6 s, over half of the cluster has taken something that it sent. A fenced server takes nothing from one that
is given up. So 6 s after the fence the lease is over, and `recover` waits for that before it founds anything. The echoes in ordinary batches renew it; a server with too few peers asks others for its record, which 0.3.0 answers too.

The first fix let eight servers, or all three voters of a range, stand for half of the cluster. Both have gone:

- **Eight servers.** Above sixteen servers, each asks one of its contacts every 150 ms, and the answer says how long ago every server was known to run (`Presences`). The disks that those servers had given up travel with it.
  Otherwise a bystander that reaches both sides could pass word of a fenced server to one that it has given up. For about 10 s after `meander upgrade` eight are still enough, since nobody has had word of the rest yet.
- **All three voters.** Such a range needs a quorum for writes, but within 18 s, so that slow gossip on busy servers does not hold up sound ranges.
  We first stopped its queries then too, and `FaultScenarioTest.aQueryAnswersWithEveryServerFrozenButThoseOfItsRange` failed: it freezes all other servers for 30 s. So we let queries go on for good, and they gave stale answers.
  They now stop after 42 s. Any bound is safe, since a recovery that gives up three servers or more waits it out. This one was chosen to outlast the freeze of that test.

A model testing that fix restarted five cut-off servers of twelve together, and they saved writes again. Ranges are not saved with the list of servers, so they counted only the holders of their own ranges.
A server now counts every listed one until it has heard of a range for every key.

The same model saw in the code that every server in touch was counted, against half of those with replicas. In the simulator two of seven, with two that had just joined, saved writes after a recovery. Only holders count now.

A reviewing model found that exactly half was still a quorum, so both sides of an even cut went on. So was either of two zones, whatever its size. A quorum is now over half, and the
rule for a lost zone needs three zones: with two, that loss stops ranges anyway.

A range without the lease has no leader. Gating only its answers would have let the far side repair it onto three of its own servers, and would have left `recover` nothing to mend where most servers really are dead.

| Weighed | Why not |
|---|---|
| A lease from the control range | Queries would need it, and the pair may be its majority. |
| A link to half of the cluster | 200 new TLS links for each of 400 servers, all just after a failure. |
| A fixed jury for each server | The loss of a zone would take most of some juries, and stop sound servers. |
| Half of the cluster, whatever the zones | Our first rule. Five servers with three in one zone stopped when that zone did, which `FoundingScenarioTest` showed. All but one zone is now enough too. |
| Breaking a tie, by the lowest id or the control range | It picks a side, and the operator may recover the other. |
| A `recover` that refuses on the losing side | That side may be all that is left, and recovering it is what the command is for. |
| Over half in a cluster of four too | It would close that case, at the price below, which `meander check` and the simulator count as a broken promise. |
| The same lease for the control range | It holds no item, and one that is behind with its reports was then not replaced in time. |
| Counting every listed server | Dead ones stay listed after their replicas are replaced, and would raise the quorum for good. |

**What stays open.** A group that is cut off sees exactly what it would see if the others had died, and the recovery sees what it would if the group had. So each group either stops when all others die, or goes on after a recovery.

| The group | To stop it would be to |
|---|---|
| Two of three servers | Stop at the first failure. No fix is possible. |
| Two of four | Stop all ground whenever any range loses its majority, since that takes two servers. Other ground would then never keep serving. |
| Over half of a cluster | Stop at the loss of a minority of the servers. A higher quorum only moves the line: whatever failure the cluster survives, the failed servers can be recovered by themselves. |
| All servers but those of one zone, of three or more | Stop every range at one fault, the loss of a zone, though each has its majority. They are no majority only if that zone has half of the servers. |
| Most of the cluster as it was at the cut, which has grown since | Stop that majority in the smaller cluster too, since no word of the growth reaches it. Servers that it knows to have joined, but not to hold replicas, look to it like dead ones whose replicas were replaced. |

**Cost.** In a cluster of five or more, ranges stop when no more than half of the servers are in touch, and the others are not all in one zone of three or more: after 6 s.
So three of six lost stop everything, as does the loss of one of two equal zones, where some ranges used to serve. With all three replicas their writes stop after 18 s, and their queries after 42 s. Both break the promise that other ground keeps serving. They serve again when enough return, or after `recover`. A recovery takes 6 or 42 s longer.
Above sixteen servers each makes 7 calls a second, whose answers have 10 bytes a server: 27 kB/s at 400. In the simulator, a range of 400 servers kept a leader throughout the silent loss of a zone. At cluster version 1 eight servers are still enough. A server with few peers, of which one is silent, sends up to 16 small calls
every 3 s. Servers of 0.3.0 hold no such lease, and its `recover` does not wait.

**Test.** `CutOffScenarioTest`, `LargeCutOffScenarioTest` and `QuorumScenarioTest`, whose `halfOfTheServersOrOneOfTwoZonesServesNothingAfterARecovery` saved a write before. On six real servers cut in half, the far side saved 46 of 200 puts after the recovery, all lost; now none. The expected failures are `twoServersThatWereOnlyCutOffSaveNothingAfterARecovery` in `GivenUpMajorityScenarioTest` and, for the cost, the two tests of `CutOffScenarioTest` that end in `ThoughMostOfTheClusterIsOutOfReach`.
