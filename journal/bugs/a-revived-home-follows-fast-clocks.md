# After a recovery, fast clocks expired items early

**Partly open.** **Found by** a model testing [the fix for fast clocks](../expiry.md), on real processes.

**How it showed.** Three of four machines' uptimes gained 4.5%. A home was revived from a copy that had missed the writes. 30 of 100 items with 170 s to live went after 166 s.

**Cause.** Only a home's time follows the slowest clock. The ground's deadlines are in the cluster time, which runs with the majority, and the home that knew its gain was lost.

**Fix.** A deadline that a revived home takes from the ground gets the most that the cluster time can have gained (`Reconciler.allowForDrift`). That is the version clock's lead over the slowest wall clock, or 5% of the row's age if that is less.
The second bound alone was tried first. With right clocks it made items late by 5% of every past outage, and `ExpiryScenarioTest` failed.

**What is left.** A patch keeps the deadline and renews the version, so the gain from before it is not covered. The first bound alone would cover it, but one wall clock that was ever hours ahead would then make short lives hours late.
The file of unsure items, and an export from the revived home, get no allowance either. The whole cure is a cluster time that follows the slowest clock, which was not built.

**Cost.** None with right clocks. Otherwise those items are late by up to 5% of their age.

**Test.** `LaggingHomeScenarioTest.fastClocksDoNotShortenALifeThatTheCopyHasMissed`. Its case with a patch is expected to fail.
