# A search of ground on the disk gave the positions of other layers' items

**Found by** a model testing the limits, with `memory.mb=16`.

**How it showed.** 200 searches of `bikes` gave 846 of 15,000 patients' positions, and 200 grids gave 2,229.

**Cause.** A page in memory ends where a block does, just after a row of any layer. Replies had those keys as the ends of what was answered, and of a grid's parts.

**Fix.** For a grant, each answered span is cut back to a bound of its request, its area or a range, or to a row of its own (`ShownBounds`). The client asks again for the rest, as it always does. Across 4 MiB of others' rows, the roundest key will do. A grid has one part for each range.
A server that passes a search on says that it is a grant's, from cluster version 4.

Rounding the pages themselves was the first plan. With one row to a block, a key between two neighbours is nearly as telling as either, and pages of whole cells have no bound on their size.

**Test.** `HiddenLayerScenarioTest`, with three sizes of memory and of values.

**Cost.** A grant's search of cold ground may take more requests. That was not measured. Other callers and ground in memory are as they were.
