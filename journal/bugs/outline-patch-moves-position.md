# A patch of only the outline also moved the item

**Found by** a model testing shapes and zones.

**How it showed.** A shop with its door as its position got a new delivery area, and moved 1.8 km to that area's centroid. In Java it stayed.

**Cause.** HTTP and the command line filled in a point inside the outline for every write without a position.

**Fix.** They do so only for a put and an upsert, which need a position.

**Cost.** None.

**Test.** `ShapesOverHttpTest.aPatchChangesTheOutlineOrTheValueAndKeepsTheOther` and `CommandsTest.shapesArePutLookedUpExportedAndRequired`.
