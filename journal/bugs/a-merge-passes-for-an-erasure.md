# After a merge amid a drop, `recover` brought dropped items back

**Found by** a model reading the code, and shown by another in the simulator.

**How it showed.** One ground range had erased a drop, and absorbed a neighbour that had not. The drop went on and ended. A recovery then took the ground back to just after the merge, and a home to before some patches. 12 of the 40 dropped items came back.
Without a recovery no item does, since the drop erases the merged range again.

**Cause.** The merged range listed the erased drops of both. A recovery spares items that their home knows nothing of where the ground has erased the drop, as those may have been put after its end.

**Fix.** The entry names the keys that have yet to be erased, until the drop's step comes for them (`Erasures`).

Keeping only what both had erased would lose the proof that the drop had all its cuts. And after a split, the part that had erased it would never hear of it again, so a recovery could take a reloaded layer from there.

**Cost.** A field in the range's record, at cluster version 2.

**Test.** `DropScenarioTest.itsItemsStayAwayIfARecoveryGoesBackToTheMerge`, the test before it, and `ErasedDropsTest`.
