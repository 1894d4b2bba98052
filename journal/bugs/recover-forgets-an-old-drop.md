# A recovery from copies older than 64 drops brings a dropped layer's items back

**Open.** **Found by** a model reading the code.

**How it shows.** An item's home and its ground both come back from copies that have missed the drop of its layer. If 64 other layers have been dropped since, the item is served again, and is not listed.

**Cause.** A range remembers the cuts of 64 layers. So no disk has a trace of the drop, [as with any delete](recover-cannot-know-what-no-disk-holds.md) that both copies have missed.

**Considered, and not built.**

| Idea | Why not |
|---|---|
| Remember every cut | The cuts are in a range's state, which each checkpoint writes whole. A layer for each hour would grow that without bound. They would have to become rows, which is a new format. |
| Call every item unsure that is older than a forgotten cut | That is nearly every item of the lost ranges. |

**Test.** `NarrowRecoveryScenarioTest.aDropHoldsHoweverManyLayersAreDroppedAfterIt`, expected to fail.
