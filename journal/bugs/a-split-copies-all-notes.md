# The split of a range with very many notes ran its server out of memory

**Found by** a model testing heavy load, with a retention of 10 minutes.

**How it showed.** A range with 1.5 GB of notes split in a heap of 3 GiB. The server died, and did so again at each start.

**Cause.** Notes are stored at their range's first key. A split held the old pages, a list of all notes, the new pages, and a third copy for the checkpoint.
A load of the whole range had the same fault: it read the notes again though they were in memory, or were being read to open the range.

**Fix.** The notes are in memory once. A split lets go of each old page as it has copied it, and lends the new pages to the checkpoint (`Changes.lendRow`). A load keeps the notes that are there, and two reads that overlap share their pages.
No format changes, so a folder that the bug left opens.

**Cost.** None, but such a split is still slow: 1.5 GB of notes hold up the loop for 1.7 s. Lent pages still count as changed rows, so the server's writes wait until the checkpoint has saved them. Otherwise a second split could copy pages that the checkpoint still holds.

**Test.** `GroundLimitsTest.notesThatFitTheHeapOnlyOnceAreSplit` and `notesThatFitTheHeapOnlyOnceAreOpenedAndLoaded`, each with 72 MB of notes in a heap of 128 MB.
