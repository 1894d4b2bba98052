# `recover` put back old rows whose items may have been deleted

**Found by** the models that fixed [a loan](a-loan-undoes-deletes.md) and [an old home](old-home-undoes-deletes.md), as what those fixes left.

**How it showed.** A deleted item came back in two cases. An old copy lent its row for a bad block, and the item's home had a bad block too. Or an old copy was the only one of its home, and listed it.

**Cause.** No disk tells such an item from one that exists, and the recovery guessed that it exists.

**Fix.** It no longer guesses, and writes the row to the file of unsure items. A lagging copy lends a row only if some home would know of its delete (`Plan.knowsDeletes`). The comparison puts an older row back for a revived home
only if the ground would remember a delete (`Reconciler.mayBeDeleted`). The first form of the fix refused the loan, and the comparison then fetched the same row from the folder.

**Cost.** An item that was not deleted now waits in the file for the operator, where it used to be served. `LoanScenarioTest` and `SoundCopyScenarioTest.aBadBlockCountsInARangeThatTheLogAbsorbs` had required the guess, and now require the file.

**Test.** `DoubtfulRowsScenarioTest.anOldCopyLendsNoRowWhoseDeleteABadBlockOfItsHomeMayHide` and `anOldHomeBringsNoDeletedItemBack`.

**The simulator's rule.** Seed 1639 on 7befb089 failed as "copy not used". The item's home and ground had both been revived, the ground's best copy had a bad block there, and the item's last row went to the file, as this fix intends. The rule still demanded that it be served. It now also accepts exactly that row in the file, and only at keys that the disaster damaged. A model that checked the change found that too wide, so the home and the ground must also both have been revived.
