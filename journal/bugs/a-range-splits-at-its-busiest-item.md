# The map gave every caller the position of a busy item

**Found by** a model going through the fields that a grant can read, and shown in the simulator.

**How it showed.** A range that was split for one item's writes began at that item's very key. The map and the status show it to any grant.

**Cause.** A cut was the roundest key between two quantiles of the keys lately written, or the key itself where both were the same.

**Fix.** The stretch is widened to quantiles of the items, which are about 32 items apart or more. Those quantiles are themselves rounded.

**What cannot be hidden.** Clients route by the bounds, and a pile on one spot must be able to split. So bounds tell where items are dense, and those that exist stay until their ranges merge.

**Test.** `HiddenLayerScenarioTest.aRangeDoesNotSplitAtTheKeyOfItsBusiestItem`.

**Cost.** A split for load samples the range's items, as one for size does. Load on a single key takes a few splits, until its range has under 128 items.
