# A write in doubt took effect after a later one, once a recovery had lost the receipt

**Found by** a model reading the code. It was listed as a known issue.

**How it showed.** In the simulator, a write ended in doubt, and all disks went back, which took the version clock behind its stamp. The client's later write of the item left a receipt that made it stale. A recovery then revived the home without that receipt.
When the clock had caught up, a proxy delivered the old write, and it was saved.

**Cause.** A revived home refuses all stamps up to the clock of its recovery. That covers no stamp which is ahead of the clock.

**Fix.** A write names the epoch of its home's generation, which only a recovery raises, and keeps it in every retry. A home of another epoch refuses it. The epochs travel beside the writes, so none is logged.

A random id for each revived home was the first plan. The epoch is already in every client's map. It comes from the clock's second, so two histories share one only if both recovered in the same second.

Refusing only lower epochs would be wrong, since the clock may have gone back between two recoveries. Refusing any other is wrong too if the client takes it from its map alone: after all disks go back to before a recovery, the map keeps
the later descriptor. So the refusal tells the epoch.

**Cost.** One byte a write, or five in a home that has been revived. Clients of 0.4.0 name no epoch, and get no such protection. Nor does the request that starts a drop.

**Test.** `VersionClockScenarioTest.aLateCopyIsNotAppliedAgainByAHomeThatHasLostItsReceipt`, which was an expected failure, and `aClientGoesOnWritingAfterAllDisksGoBackToBeforeARecovery`.

**What it left out.** Servers no longer take clients of 0.4.0, and [drops have their own rule](a-late-drop-after-the-clock-went-back.md).

**Two recoveries of one epoch.** A model found this by reading, and the simulator then showed it: all disks go back twice, and both recoveries come in the same second of a clock that went back too.
Random bits in the epoch were rejected, since a generation has only seven to spare. A founded home now has its recovery's random number in its descriptor (`founding`), and a write names that in place of the epoch.

The parts of a split inherit it. The first draft let a merge keep the left range's, which a late write for the right one's keys may name. A merge now keeps the later recovery's, as it does the epoch.

It costs nine bytes a write in such a home, and takes cluster version 4. Clients of 0.5.0 still name the epoch, and have only its protection. The tests are `aLateCopyIsRefusedByAnotherRecoveryOfTheSameEpoch`
and `ReconfigurationTest`'s `keepTheFoundingOfTheLaterRecovery`.
