# The file of unsure items had rows that were older than the cluster's

**Found by** a model testing the operator's tools, on real processes.

**How it showed.** One server lagged, one lost its disk, and the best copy had many bad blocks. Some moved items were in the cluster, and had an older row in the file. The manual's `import` then undid saved writes.

**Cause.** An old row showed through a bad block, and nothing was found to outdate it. The best copy had a later row that showed through too, and stayed. But it told only its newest trace of the item, which was the note of a move.

The first guess was that the later row had been lent, which no best copy knows of. That is a second cause, where the two rows are traced in different batches. With only that fixed, the tester's script still failed.

**Fix.** A copy tells its newest row as well as its newest note. And once all is lent, before any range is founded, every line that a lent row equals or outdates is taken out of the file.

Pruning by what the comparison finds on the ground was rejected. A row that an interrupted run has put back has a new version, and would have taken a newer line out.

**Cost.** The command holds the names of the lent rows of all ranges, and not only of one.

**Test.** `DoubtfulRowsScenarioTest.norIfALaterOneShowsThroughTooAndStays` and `butNotIfALaterRowOfItIsLent`, with the mutations `witness-rows` and `lent-prunes`.
