# Servers that were only cut off went on serving after `recover` had given them up

**Fixed** for a small part of a larger cluster. **Open** for the rest.

**Found by** a model reading the code, and shown on real processes by a model testing the operator's tools.

**How it showed.** Two servers and a gateway were cut off, and the operator recovered the other side. The two answered with replaced values, and saved writes that were gone when the cut healed.

**Cause.** They are a majority of their old ranges, and learnt that they were given up only from a server that they could reach.

**Fix.** A server may lead a range only under a `MembershipLease`: within 6 s, all the range's voters or half of the cluster (eight at most) have taken something that it sent. A fenced server takes nothing from one that
is given up. So 6 s after the fence the lease is over, and `recover` waits for that before it founds anything. The echoes in ordinary batches renew it; a server with too few peers asks others for its record, which 0.3.0 answers too.

A range without the lease has no leader. Gating only its answers would have let the far side repair it onto three of its own servers, and would have left `recover` nothing to mend where most servers really are dead.

| Weighed | Why not |
|---|---|
| A lease from the control range | Queries would need it, and the pair may be its majority. |
| A fixed jury for each server | The loss of a zone would take most of some juries, and stop sound servers. |
| Half of the cluster, whatever the zones | Our first rule. Five servers with three in one zone stopped when that zone did, which `FoundingScenarioTest` showed. All but one zone is now enough too. |
| The same lease for the control range | It holds no item, and one that is behind with its reports was then not replaced in time. |
| Counting every listed server | Dead ones stay listed after their replicas are replaced, and would raise the quorum for good. |

**What stays open.** A group that is cut off sees exactly what it would see if the others had died, and the recovery sees what it would if the group had. So each group either stops when all others die, or goes on after a recovery.

| The group | To stop it would be to |
|---|---|
| Two of three servers | Stop at the first failure. No fix is possible. |
| Half of a cluster or more | Stop at the loss of a minority of the servers or, for exactly half, at the loss of one of two rooms. |
| All servers but those of one zone | Stop at the loss of a zone. |
| All three replicas of a range | Stop ground whose own servers are all sound, against promises 4 and 5. `recover` founds such ground empty only by `--plan`. |
| Eight servers or more, and under half of a cluster of more than sixteen | Have each server keep links to half of the cluster, or pass a count of them on. That is possible, and was not tried. |

**Cost.** In a cluster of five or more, a range with two replicas of three stops when under half of the servers are in touch, and the others are not all in one zone. It serves again when enough return, or after `recover`. A recovery takes 6 s longer. A server with few peers, of which one is silent, sends up to 16 small calls
every 3 s. Servers of 0.3.0 hold no such lease, and its `recover` does not wait.

**Test.** `CutOffScenarioTest`. The expected failures are its `threeReplicasThatWereOnlyCutOffSaveNothingAfterARecovery`, and `twoServersThatWereOnlyCutOffSaveNothingAfterARecovery` in `KnownIssuesScenarioTest`.
