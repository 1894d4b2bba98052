# A split of overlapping shapes ran servers out of memory, at every start

**Found by** a model testing shapes: 18 MB of delivery zones, and an import of points into their city.

**How it showed.** After "splits 15 ways" all three servers of 400 MB ended. The split was in the log, so each start applied it again.

**Cause.** Each cut clipped every piece that crossed it, and wrote both halves with the shape's value into one checkpoint. The lower half was written again at each further cut, and every part got a table of its own.

**Fix.** `PieceCuts` cuts each piece once for all parts. By estimate that alone leaves 240 MB of copies, which a log of 0.7.0 still asks for. So a copy is made only when the checkpoint writes it (`Changes.putRowLater`), and past 4 MB the parts only list their copies.
A leader also makes no more cuts at once than copy 32 MB, but always one. See [the design](../uncounted-memory.md).

Two twins are mended. A drop of a followed layer copied and sorted all its rows, and now sorts those of one cell at a time. A home's split held its receipts three times, and now once.

**Cost.** A copy is clipped twice. A layout over many overlapping shapes takes more rounds. The rows on the disk are the same as before.

**Test.** `CrashLoopTest` starts folders that 0.7.0 left so, with their heap of 128 MB. `ColdPiecesTest.aSplitOfShapesThatOverlapWritesEachCopyOnceAndKeepsFewInMemory`, and `ShapeMemoryScenarioTest.shapesThatOverlapMakeNoRangeSplitAndAreCutByFewKeysAtATime`.
