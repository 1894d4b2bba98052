# A patch that `recover` had left out was answered as saved

**Found by** a model reading the code of the narrow comparison.

**How it showed.** A home had logged a patch when the item's ground was lost. The best copy lacked the put before it, so `recover` [left the patch out](recover-patches-an-older-row.md), and listed the item as set back.
The client had a timeout of two minutes, and was still asking. After the recovery it was told that its patch was saved, which no replica of the ground had ever taken.

**Cause.** Mending removed the pending change from the home, and kept its receipt. A revived home forgets all its receipts, but this one had lost nothing.

**Fix.** The entry that removes pending changes also has the home forget its receipts up to the highest of their versions. The client hears `outcome_unknown`, which is right, since the lost replicas may have shown the patch to readers.
The entry already had a field for that, so old logs apply as they did.

Removing only that receipt would have let the repeat patch the older item. But then a late copy of a patch that had been acknowledged could land after another client's write.

**Cost.** Older writes of that home which are still in doubt end as `outcome_unknown` too.

**Test.** `NarrowRecoveryScenarioTest.aPatchThatIsLeftOutIsNotAnsweredAsSaved`.
