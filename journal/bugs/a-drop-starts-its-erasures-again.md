# A dropped layer stayed closed while its own home kept changing its leader

**Found by** the simulator, and on real processes by a model testing data beyond memory.

**How it shows.** With 401 cold ranges and that home's leader paused every 4.5 s, a layer of one item was closed for 50 s.

**Cause.** A new leader repeats all erasures, and a repeated one loads its whole range again.

**Fix.** Every 100 ms, the layer's own home logs the drop's present step, the keys that have taken it, and their counts. A new leader, or the part that owns the layer after a split, goes on from there.
A recovery clears that record, since it may have set back ranges that had taken the step. The simulator no longer excuses writes that are refused beside a long drop.

**Not taken.** A range could answer a repeat from its list of erased drops. Each new leader would still ask every range again.

**Cost.** A new kind of entry, from cluster version 4. A drop that ends within 100 ms logs none. A drop still loads each cold range once, so the 401 ranges keep the layer closed for 11 s.

**Test.** `DropProgressScenarioTest.aDropEndsThoughItsOwnHomeKeepsChanging`, with changes of leader and with splits. It shows the stall, and replaces a test of the option that was not taken.
