# `recover` let a drop take items that were put after their home's cut

**Found by** a model trying to break the fixes of `recover`, from reading.

**How it showed.** In the simulator, every home had cut for a drop that the ground had yet to erase, and 20 items were put again. The homes lost their majority, and one's last copy had a bad block. That home's 2 to 5 items were gone, on no list.

**Cause.** An unfinished drop takes all that unerased ground holds, unless the item's home has its cut. A home that starts empty has none, and so passed for one that the drop had not reached.

**Fix.** At first such a home told nothing, and got only the backdated cut, at the drop's stamp. That was a regression: the drop spared all of its items that had been patched since, 15 of 40 in the simulator.

Its damaged copies do tell, since cuts are in the manifest and the log, not in blocks. The survey now lists them. With no cut for the drop the home counts as not reached, as a sound copy would. With one, the items up to it are deleted.

Founding the home with those cuts would outlast an interrupted run. But they would lie above its mark, which must stay 0 so that it denies no item. So the servers save them with the lists of harmed items, for the generation that is founded. On real processes, a run that was killed after the founding had left all 600 patched items, and now leaves none.

A cut that is only in the damaged copy's log has no known version, since that depends on the lost rows. It now takes all that the copy had applied, which is below any first cut. The entry's clock would take more, but a deposed leader may have logged it after the true cut and the puts that followed. This was seen only in the simulator, where 15 of 40 items had stayed.

**Cost.** The drop, which is in doubt, still spares what was written since it began if no copy of the home is left, and what a damaged copy had not applied if its cut is only in its log. A repeat takes those items.

**Test.** `DamagedHomeScenarioTest`, and in `DropScenarioTest` `itDoesSoThoughTheLastCopyOfThatHomeIsDamaged` and the tests after it. `itDoesSoThoughNoCopyOfThatHomeIsLeft` and `itDoesSoThoughThePatchesAreOnlyThereToo` are expected failures.
