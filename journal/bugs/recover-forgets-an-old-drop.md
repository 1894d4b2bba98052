# A recovery from copies older than 64 drops brought a dropped layer's items back

**Found by** a model reading the code.

**How it showed.** An item's home and its ground both came back from copies that had missed the drop of its layer. If 64 other layers had been dropped since, the item was served again, and was not listed.

**Cause.** A range remembers the cuts of 64 layers, so no disk had a trace of the drop.

**Fix.** A clearing leaves the layer's cut as a row at four keys, spread evenly over the homes (`CutRows`). Only a recovery reads them, and only those since its oldest copy of a home.

| Idea | Why not |
|---|---|
| Remember every cut in the range's state | Each checkpoint writes that whole. |
| A row in every home that had an item | A small layer would leave as many rows as it had items. |
| Call every item unsure that is older than a forgotten cut | That is nearly every item of the lost ranges. |

**What is left.** If the homes of all four keys go back to before the drop, or it was made before `meander upgrade`, [no disk has a trace](recover-cannot-know-what-no-disk-holds.md) after 64 more.

**Cost.** Four rows of 17 bytes and the layer's name, for each name that was ever dropped. They take no memory. Such a recovery reads the homes once more.

**Test.** `NarrowRecoveryScenarioTest.aDropHoldsHoweverManyLayersAreDroppedAfterIt`.
