# A remnant was erased before `recover` had searched it

**Found by** a model whose change to the quorum shifted a simulated run.

**How it showed.** After a restore from snapshots, all six items that had moved were gone, though one old replica had kept their rows. Without that change it showed in 2 of 12 runs, with other seeds.

**Cause.** That replica was not the best copy, and `recover` looks for kept rows only after it has founded the new range. If its server was made a voter, the best copy replaced it. If not, it became a remnant, which went as soon as the range had a leader.

**Fix.** A remnant stays while a recovery holds the range that has taken its place (`Remnants.wholeElsewhere`). `Founder` prefers voters that have no other copy of the ground. Either alone left the test failing.

**Where no other server is left,** as in a cluster of three, that copy was still overwritten. A model that was fixing `recover` showed it on real processes: the best copy had been sent twice within a minute, and so lacked most kept rows. All 120 items that had moved were gone, and none without those two copies.

The founding server now finds the notes whose rows its copy lacks, and searches the disks of the new range's voters before it writes the range (`KeptElsewhere`). All 120 stayed. It fetches a page at a time. Lending the rows as for a bad block was weighed first, but a server [holds all that is lent](loans-exhaust-the-heap.md) in memory, and a copy lacks kept rows only when there were many.

A voter that has missed the move gives the item's own row at that key. That row may be older than a kept one in a set-aside folder, which the comparison used to seek only if the leader had none. On revived ground it now always does.

**Open.** The best copy and all others lack the kept row, and a lagging voter has the item at an earlier place. A kept row lies at its note's key and takes its cell from there, so it cannot stand for that one. Setting the whole replica aside needs a second set of rows at the same keys, which the storage does not have; that was not tried.

**Cost.** A remnant's room on the disk is freed only when the recovery ends. For each lacking row every voter reads one key, and the recovery stops if one of them does not answer the founding server. The comparison reads set-aside folders once more.

**Test.** In `SnapshotMoversScenarioTest`, `anyReplicaGivesTheKeptRowsThatTheOthersLack`, `itDoesSoThoughItsServerMustTakeTheNewRange` and the tests after it. `itGivesThemThoughTheyAreAtAnEarlierPlace` is an expected failure.
