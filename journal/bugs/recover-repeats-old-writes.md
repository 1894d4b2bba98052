# `recover` applied old writes again, over later ones on ground that was never lost

**Found by** a model testing the operator's tools.

**How it showed.** While a home's leader was paused, a client wrote 600 items twice. The other two replicas lost their disks, and the leader woke. After `recover`, 73 items were gone and 64 had their older value. None was listed.
In the simulator, a conditional put that had been refused took effect in the same way.

**Cause.** The client's first attempts had waited in the leader's socket. It logged them on waking, with versions above those of the later writes. The recovery took them for the newest changes, and sent them to the ground.

**Fix.** A pending change of a revived home is carried out only if it is [proven to be committed](../recovery-trusts-only-what-is-committed.md) (`LeftOutChange`).

**Cost.** A saved write that only the end of one log has is no longer put back. It is listed, and a put goes to the file of unsure items.

**Test.** `LaggingHomeScenarioTest.aWriteThatADeposedLeaderLogsLateUndoesNoLaterOne` and `aWriteThatWasRefusedTakesNoEffect`.
