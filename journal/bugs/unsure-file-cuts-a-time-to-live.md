# The file of unsure items had too little time to live

**Found by** a model testing copies and disasters.

**How it showed.** All machines had once been off for 30 s. After a later recovery, 239 of 496 rows in the file had less time than their items had left.

**Cause.** A deadline is in the cluster time, which stands still while the machines are off. The command subtracted its own wall clock.

**Fix.** Each server's survey gives its cluster time, less the shortfall of its homes, as an export counts it. The file uses the earliest of those. If every disk has been set aside, it uses the time that the folders had reached.

**Cost.** A row has more time than is left, by as long as the run has taken. With servers of 0.5.0 only, the old error stays.

**Test.** `UnsureItemFileTest.aTimeToLiveCountsFromTheClustersTime` and `LaggingHomeScenarioTest.aSavedPutThatOnlyTheEndOfALogHasGoesToTheFileWithItsTimeToLive`.
