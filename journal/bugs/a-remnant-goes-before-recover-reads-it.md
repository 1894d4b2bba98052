# A remnant was erased before `recover` had searched it

**Found by** a model whose change to the quorum shifted a simulated run.

**How it showed.** After a restore from snapshots, all six items that had moved were gone, though one old replica had kept their rows. Without that change it showed in 2 of 12 runs, with other seeds.

**Cause.** That replica was not the best copy, and `recover` looks for kept rows only after it has founded the new range. If its server was made a voter, the best copy replaced it. If not, it became a remnant, which went as soon as the range had a leader.

**Fix.** A remnant stays while a recovery holds the range that has taken its place (`Remnants.wholeElsewhere`). `Founder` prefers voters that have no other copy of the ground. Either alone left the test failing.

**Open.** Where the zones leave no other server, as in a cluster of three, that copy is still overwritten.

**Cost.** Its room on the disk is freed only when the recovery ends.

**Test.** `SnapshotMoversScenarioTest.anyReplicaGivesTheKeptRowsThatTheOthersLack` failed in two cases of three. It was not run on real processes.
