# `recover` took an old home for a damaged one, and brought deleted items back

**Found by** a model testing the operator's tools.

**How it showed.** The survivor had a bad block in a home, and another server was back on an old copy. 596 deleted items returned, and none was listed.

**Cause.** The damaged home was left out before the copies were ranked, so any older one won. The items that it listed and the ground lacked were taken for lost, and fetched from the old folder.

**Fix.** If the furthest copy of a home is damaged, the home is rebuilt from the ground. Where an old home is the only copy, nothing can tell an item that was deleted from one that moved to ground
which has gone back. Such an item is still put back, and is now listed as set back.

**Cost.** With a home that is rebuilt, lost items cannot be named. [That](a-damaged-home-names-no-lost-item.md) and [the old home](recover-revives-rows-without-proof.md) have since been fixed.

**Test.** `RecoveryFaultsScenarioTest.anOldCopyDoesNotStandInForADamagedHome`.
