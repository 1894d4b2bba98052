# After a recovery, fast clocks expired items early

**Found by** a model testing [the fix for fast clocks](../expiry.md), on real processes.

**How it showed.** Three of four machines' uptimes gained 4.5%. A home was revived from a copy that had missed the writes. 30 of 100 items with 170 s to live went after 166 s.

**Cause.** Only a home's time follows the slowest clock. The ground's deadlines are in the cluster time, which runs with the majority, and the home that knew its gain was lost.

**Fix.** A deadline that a revived home takes from the ground gets the most that the cluster time can have gained (`Reconciler.allowForDrift`). That is the version clock's lead over the slowest wall clock, or 5% of the row's age if that is less.
The second bound alone was tried first. With right clocks it made items late by 5% of every past outage, and `ExpiryScenarioTest` failed.

**Patched items** still went early, since a patch keeps the deadline and renews the version. The first bound alone would cover them, but one wall clock that was ever hours ahead would then make short lives hours late.
So a patch now tells the ground its deadline anew, by the home's present skew. That was not enough where the only right clock was the lagging survivor's. The age therefore counts from the home's copy, if there is one.

Rows that are put back or go to the file of unsure items get the allowance too. So does an export, since the revived home keeps the largest that it was given.

**Cost.** None with right clocks. Otherwise those items are late by up to 5% of their age, or of the copy's. A patch of an item that expires has ten more bytes.

**Test.** `LaggingHomeScenarioTest.fastClocksDoNotShortenALifeThatTheCopyHasMissed` and `norThatOfAPatchedItemWhoseHomeHasNoCopy`.
