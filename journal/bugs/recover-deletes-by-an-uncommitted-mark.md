# `recover` deleted saved items that the best copy had, and listed none

**Found by** a model testing the operator's tools.

**How it showed.** A home's leader was paused, and 600 items were saved without it. The other two replicas lost their disks, and it woke amid other writes. After `recover`, 162 of the items were gone.

**Cause.** A home that lacks an item has seen its delete, if its mark has reached the item's version. But the mark came from the copy's whole log. The deposed leader had logged a write under the
present clock, which took the mark past everything that it had missed.

**Fix.** A revived home's mark is the last version that is [known to be committed](../recovery-trusts-only-what-is-committed.md) (`Tail.keepCommitted`).

**Cost.** None for this part.

**Test.** `LaggingHomeScenarioTest.aWriteThatWasNeverCommittedDeniesNoItem`. Its first forms passed without the fix: the successor's messages reached the waking leader, which then cut its log.
