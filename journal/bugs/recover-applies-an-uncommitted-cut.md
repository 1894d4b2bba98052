# `recover` deleted items that were put after a drop

**Found by** a model fixing the recovery, from a lead of the model that tested the operator's tools. It was shown in the simulator only.

**How it showed.** The leader of a layer's own home was paused with its clock amid a drop. Its successor finished the drop, and an item was put. The leader woke, and the other replicas were lost. `recover` deleted the item from sound ground.

**Cause.** On waking, the leader chose a cut by the present clock, and logged it. A recovery applied every cut that any range knew of.

**Fix.** A cut that the copy's own home has chosen above its committed mark is taken back (`Tail.keepCommitted`). Another range has a cut only once it is committed, and a drop whose cut nobody knows is called off.

**Cost.** None.

**Test.** `LaggingHomeScenarioTest.aCutThatWasNeverCommittedDeletesNothing`. A first form, with a pause in which the clock ran on, logged no cut.
