# After an interrupted run, `recover` held every home

**Found by** the model that built [the narrow comparison](../recovery-costs-what-was-lost.md), as its limit.

**How it showed.** A run was killed while it held a sound home. The next one stopped all writes, and compared every item.

**Cause.** That home may be half mended, with a rescued row at any key, and the comparison asked only for the items of revived ranges.

**Fix.** It takes all ranges that are held when it begins. The ground sends every row of such a home, as it does for a revived one.

**Cost.** That home stays held to the end of the run, and all ground is read once.

**Test.** `NarrowRecoveryScenarioTest.aRunThatIsInterruptedWithASoundHomeHeldIsFinishedByTheNext`.
