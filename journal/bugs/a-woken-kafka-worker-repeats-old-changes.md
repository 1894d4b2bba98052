# A woken Kafka worker put old changes after new ones

**Open.**

**Found by** a model testing the connectors, on real processes. It was seen once, and no run without the trigger was made.

**How it showed.** Two workers ran without transactions. The one with the task was paused for over Connect's rebalance delay of five minutes, and the other took over. On waking, the first sent 100,000 old changes again, and was stopped before the last 21,000.
Applied in order, the topic had 1,000 deleted items back, and 1,000 more at old versions. With a delay of 0 the woken task reached the end in three runs of three, so the copy came out right.

**Cause.** From reading: without transactions Connect fences no old task, and `MeanderSourceTask.poll` goes on from the cursor in its memory.

**No fix was tried,** as there was no time. After a long gap between polls, a task could read its saved offset again. The page that it had already handed over would still be sent, so only transactions can end this.

**Test.** None yet.
