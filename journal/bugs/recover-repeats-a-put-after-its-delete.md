# `recover` brought deleted items back on ground that was never lost

**Found by** a model testing copies and disasters.

**How it showed.** A home's replica crashed amid puts. The items were deleted, and the other two replicas lost their disks. A recovery after the retention time brought 44 of 300 back, and listed none.

**Cause.** The copy still had the puts as pending. The ground had forgotten the deletes' notes, and refused the puts by its floor. The recovery then gave them new versions, as a sound home rightly does.

**Fix.** A pending change of a revived home is called off if the ground's floor has passed it, since the ground [would not remember a successor](../recovery-trusts-only-what-is-committed.md) (`LeftOutChange`).
A scan now reads the floor after the rows, so that no note is forgotten in between.

**Cost.** A write that was really in progress is called off too. Its client had been told that the outcome is unknown.

**Test.** `LaggingHomeScenarioTest.aPendingPutDoesNotOutliveADeleteThatTheGroundHasForgotten`. The order within a scan has no test.
