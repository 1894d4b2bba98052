# A second drain released the only copy of the history

**Found by** a model testing the operator's tools, on real processes.

**How it showed.** Three servers are drained. Their successors are drained too, or get empty disks, while they still copy the history. The first drains then ended, and a cursor gave 20,810 of 50,000 changes.

**Cause.** Only the successors knew that the first servers had the history, and their word went with their replicas.

**Fix.** A source that lacks some history itself names its own sources in each reply, and the receiver saves them with its tenure. Until that first reply, a drain also waits for any server that copies from another draining one.

**Cost.** Drains that overlap end together, if their servers have history.

**Test.** `FeedScenarioTest.alsoIfItsSuccessorsAreDrainedOrWipedWhileTheyCopy`.
