# A piece was read back as its twin

**Found by** a model that read how [pieces are left on the disk](../uncounted-memory.md), before its release. It was shown in a unit test.

**How it showed.** Two shapes had the same outline and size, and ids that were chosen to share a hash. In a range that was short of memory, a lookup gave one of them twice and missed the other.

**Cause.** The directory knows a piece by its name's hash, its leaves and its size, so a read for either found both. The one that was still in memory took the other's entry.

**Fix.** `Pieces.takeBack` passes over a piece that it holds already.

**Cost.** One look into a hash map for each piece that is read.

**Test.** `ColdPiecesTest.twinsWhoseNamesShareTheirHashAreBothReadBack`
