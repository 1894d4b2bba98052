# A restore from an archive kept a sixteenth of all positions in its heap

**Found by** a model reading the code. It was not shown on real processes, which would take some 100 million items.

**How it showed.** For 8 million items in 16 parts, the sample for the layout had 500,000 entries, where that of an import has 30,000. For 2 billion it would take over 4 GB.

**Cause.** The number of parts comes from the base, and the sample was all of the first part. An archive whose base is from before a large import has 16 parts, whatever its size.

**Fix.** The part is counted first, and then thinned to the size of an import's sample. Rows are picked by their names, so that machines with different heaps draw the same.

The number of parts stays. It is in the restore's identity, so another rule would keep a restore of 0.7.0 from resuming, and the size of the changes grows while the archive runs. The buckets within a part already go by bytes.

**What is left.** Until the next base, at most 16 threads or shares of such a restore have work.

**Cost.** The first part is read once more.

**Test.** `SourceTest.theSampleOfALargePartIsSmallAndTheSameInAnyOrder`.
