# An isolated leader kept its range

**Found by** the model that gave `OutageScenarioTest.writesGoOnThoughTheirLeaderReachesTooFewServers` its old limits back. They had been raised from 8 s to 18 s in all. Three of twelve runs on 24 servers then failed.

**What happened.** A ground leader reached only one follower. It had a quorum at second hand, but could get no [pair](../dead-peers.md) recorded. A write took up to 4.2 s, or ended as `outcome_unknown`.

**Causes.** The leader offered its lead only 2 s after a write was held, on top of the second or two that the home took to find a way to it. And it never offered it to a voter that was leaving the range.
The move could not be called off either, since that entry came behind the held write.

**Fix.** A leader has reported the parting long before, so it knows that its reports go unrecorded, and hands over as soon as a write is held. If no other voter is fit, a leaving one takes over.
We first took the delay for the whole cause. Mending it brought the slowest write down to 2.2 s, and left the failures.

**Tests.** That one, and `soTheyDoIfThatPartnerIsLeavingTheRange`.
