# A task waited for ever once a new cluster had the same addresses

**Found by** a model testing the Kafka source.

**How it showed.** After a restore into a new cluster, the task stayed `RUNNING`, sent nothing, and logged that no server answered.

**Cause.** A client keeps to its first cluster, and counts another's servers as down. The task took that for an outage.

**Fix.** After a call fails as unavailable, the task tries its cursor with a new client. That finds the new cluster, and the task fails with "the cursor is of another cluster".

Simply replacing the client would have been wrong. The old one knows all servers, and those in the settings may have been drained long ago.

**Cost.** During an outage a poll takes two timeouts. If only another cluster's servers answer during one, the task fails and must be restarted.

**Test.** `SourceTaskTest.aNewClusterAtTheSameAddressesFailsTheTask`.
