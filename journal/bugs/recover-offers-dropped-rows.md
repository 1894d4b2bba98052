# `recover` offered the rows of a dropped layer for import

**Found by** a model testing recoveries around a drop, in 0.6.0.

**How it showed.** A server that was down during a drop still had the layer's rows. After two other disks were lost, `recover` deleted the layer from the ranges, but wrote over 500 of its 2,500 rows to the file of unsure items. An import of that file brought them back.

**Cause.** The file is written before the new ranges are founded, since founding erases the lagging copies. The cuts are gathered afterwards, from those ranges. A drop leaves no note on the ground, so nothing else proved the rows obsolete.

**Fix.** As soon as the cuts are known, the rows that they cover leave every file, also those of interrupted runs. Three related gaps went with it:

- A home names only its last 64 drops, and older ones were read only from a revived home's mark on. A lagging copy can be older than that, so with a file all are read.
- An item that was put again after the drop, and then lost, was not listed as lost, because the file had a row of it. The rows now leave before the comparison.
- A row that the comparison finds in a set-aside folder is checked against the cuts too. We have no scenario in which the other evidence lets such a row through.

**What is left.** A run that is killed after it has written a file, and before the servers have saved that file's name, leaves a file that no later run prunes. No finished run names it.

**Test.** `DroppedUnsureRowsScenarioTest`, whose four cases all failed before.
