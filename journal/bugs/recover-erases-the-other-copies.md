# `recover` erased the other sound copies while the new range had only one

**Found by** a model testing the operator's tools.

**How it showed.** Two servers had every item. Half a second after the founding, the disk that the ranges were founded on was lost. 11,071 of 40,000 items were left.

**Cause.** The sealed replicas were deleted as soon as the new ranges were saved on their first voter, since no snapshot is taken while another replica holds its keys.

**Fix.** Sealed ground becomes a remnant (`Lifecycle.shelve`). Its rows go when the new range's snapshot replaces them, or when that range has a majority elsewhere. The same holds on the founding server, for the keys
of a replica that are founded on another. Homes are still deleted, since the ground can rebuild them.

**Cost.** The disk keeps those rows until the copies are made.

**Test.** `RecoveryFaultsScenarioTest.theOtherCopiesAreKeptUntilTheNewRangeHasSpread`.
