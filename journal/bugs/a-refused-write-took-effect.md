# A refused write took effect

**Found by** the model that built [pair reports](../dead-peers.md#what-is-still-open), by argument. The simulator then showed it.

**What happened.** Ten of twelve servers lose power as A's disk is copied. A and B refuse a put for a conflict, and die. A returns on the copy, and the item is deleted. A duplicate of the put then arrives, and is saved.

**Cause.** A write that changes nothing never reaches the ground, so it passed no gate. Two servers could answer it without a quorum, and its receipt was lost with the copy.

**Fix.** Its answer waits at the home's gate, as that of a `get` which finds nothing does: until all three replicas have the receipt, or the pair is recorded.

**Cost.** Above four servers, a conflict, a repeat and the delete of a missing item take one more round trip between the home's servers. They stall where other writes do, while no pair can be recorded.

**Test.** `HiddenWritesScenarioTest.aWriteThatWasRefusedForAConflictNeverTakesEffect`.
