# `recover` let a finished drop take items that it had spared

**Found by** the simulator's seed 1578, in CI, once other fixes had shifted its schedule.

**How it showed.** An item was put during a drop, after its home's cut, and rightly stayed when the drop succeeded. Seconds later a disaster set the layer's own home and the item's ground back to copies from the middle of the drop. The item was on a disk, and `recover` deleted it and listed nothing.

**Cause.** An earlier fix, [of drops that stayed partial](drop-in-doubt-stays-partial.md). The drop looked unfinished, and such a drop takes all that unerased ground holds unless the item's home has its cut. That home's copy was current. It had cut, cleared and, after the retention, forgotten, and so it passed for one that the drop had not reached. A home that had served throughout, or whose last copy was damaged, was misread in the same way.

My first guess was that the home's note of forgotten drops had been lost in a split or a merge, and that its backdated cut was too high. The note was there: this rule never read it.

**Fix.** On revived ground, the rule passes over a drop that the home may have forgotten. Damaged copies now report that note too. Ground that was not revived needs no such care: while it has not erased a drop, no home has cleared it.

The note is one stamp for all layers, so a later drop of any layer makes a home look as if it had forgotten this one. A home clears a cut under a version above all that it gave to rows of unerased ground. So a row in the ground's copy that is newer than all which the home has forgotten proves that it never cleared this drop. Asking that of the item's own row was not enough: `itDoesSoThoughAnotherLayerWasDroppedMeanwhile` kept 15 of 40 items. Any row of that home on the same page of the scan now serves.

The first two forms of the test passed without the fix. In one the revived drop ran on before the comparison. In the other its steps to the ground stayed within one server, where the simulated network cannot lose them.

A model that tried to break this fix confirmed it on real processes, where 86 to 97 of 120 items had been lost and none now was. It then found the other half: the home's copy may also be from *before* its cut. That lost 23 to 59 of 120, which 0.3.0 keeps.
No disk tells such an item from one that was patched before the cut: its row is on unerased ground, and newer than all that its home's copy knows. The rule had been written for the patch, and had chosen to delete. It now deletes only if the drop cannot have ended,
since some ground that lost no history has yet to erase it, or if the home's copy knows the write and had no cut. Deleting the item and listing it was weighed, but that cannot be undone, while a drop can be repeated.
A mark in the row that it was put and not patched would tell the two apart. That is a new row format, and was not tried.

**Cost.** This takes back part of the earlier fix. Where all ground that lacks the drop is revived, the drop spares items that were patched while it ran, if their home's copy lacks the patch or has forgotten a later drop of another layer. That holds also for a drop that
had succeeded. A damaged copy gets no help from a newer row, and counts as lacking a patch that is only in its log. Three tests that passed are now expected failures, with their workloads unchanged. Each has a new twin that passes, with sound ground or with a copy that knows the patches.
A model that reviewed them saw no safe rule for two. The third, of the merge, may have one: some ground had erased the drop, and that step carries every home's cut. Keeping those in its record was not tried.

**Test.** `DropScenarioTest.aDropThatARecoveryBringsBackSparesWhatItSparedBefore`, whose five cases kept 17 to 25 of 40 items without the fix. The expected failures are the second cases of `aDropTakesWhatWasPatchedUnknownToTheCopyThatItsHomeIsRevivedFrom`,
the two tests after it, and `itsItemsStayAwayIfARecoveryGoesBackToTheMerge`.
