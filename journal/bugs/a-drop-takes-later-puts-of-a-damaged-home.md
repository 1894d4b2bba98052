# `recover` let a drop take items that were put after their home's cut

**Found by** a model trying to break the fixes of `recover`, from reading.

**How it showed.** In the simulator, every home had cut for a drop that the ground had yet to erase, and 20 items were put again. The homes lost their majority, and one's last copy had a bad block. That home's 2 to 5 items were gone, on no list.

**Cause.** An unfinished drop takes all that unerased ground holds, unless the item's home has its cut. A home that starts empty has none, and so passed for one that the drop had not reached.

**Fix.** Such a home tells nothing, and gets only the backdated cut, at the drop's stamp.

Founding it with the damaged copy's cuts would be exact for those in the manifest. It would not help where the cut is only in the log, or no copy is left.

**Cost.** The drop, which is in doubt, spares that home's items if they were written after it began. A repeat takes them.

**Test.** `DamagedHomeScenarioTest`. The cost is an expected failure in `DropScenarioTest.itDoesSoThoughTheLastCopyOfThatHomeIsDamaged`.
