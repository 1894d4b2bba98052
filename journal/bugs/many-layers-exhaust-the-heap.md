# Many small layers ran a server out of memory

**Found by** a model testing the guards against bad input.

**How it showed.** Puts without values, each in a layer of its own, ended a server with a heap of 300 MB at about 165,000 layers.

**Cause.** A layer has a tree of its own in each range, about 500 bytes, and a range that was not in memory was taken to need 40 for each item. So once memory was short and
pages were evicted, all ranges seemed to fit, and were loaded whole beside their own pages, again and again. A histogram showed 240,000 trees for 152,000 items.

**Fix.** A load stops once it has taken twice the room that was set aside (`WholeRead`), and the replica remembers by how much its rows exceed the usual estimate. Counting layers in
a range's stored size would have changed what is saved, and would be wrong for folders that exist. A home's counts of layers, which it never gave up, can now be evicted too.

**Cost.** Such a range is read in part for nothing, once after each start or split. Writes all over a range that does not fit slow down, as with any data larger than memory: from 20,000 to 3,000 a second in this case.

**Test.** `ManyLayersScenarioTest.rangesAreNotLoadedWholeThoughTheirBytesAloneWouldFit`.
