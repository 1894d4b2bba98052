# One slice's drop came after another's later puts

**Found by** a model testing the Kafka source.

**How it showed.** With four slices and one partition, ten drops gave 40 records. Applied in order, the topic left 343 of the cluster's 1,000 items.

**Cause.** Each task sent the drop as one of the whole layer, and tasks do not wait for each other. With several partitions, the one record was out of order even for one task.

**Fix.** A drop is sent as a delete of each item, from the records that the history already keeps for watches. Each goes through its item's task and partition.

Naming the slice in the drop would have left every existing consumer wrong, and the other partitions too. Connect gives tasks no way to wait for each other.

**Cost.** A drop of a million items is a million records, and no record says `drop`. The task also receives, and discards, a small record for each replaced row.
An offset that 0.5.0 saved among a drop's records, before it had sent the drop, leads only to the deletes after it. So no layer should be dropped while the plugin is replaced.

**A wrong guess.** An item in the middle of a move was thought to get its delete twice. It cannot: a drop erases nothing until all moves of its layer have ended. `FeedScenarioTest.aDropGivesOneDeleteOfAnItemThatWasInTheMiddleOfAMove` holds an item at two rows, and fails only if that wait is taken out.

**Test.** `SourceTaskTest.aDropInOneSliceUndoesNoLaterPutOfAnother`.
