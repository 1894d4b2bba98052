# After one flipped bit under load, a server ran out of memory and never started again

**Found by** a model testing faults of disks.

**How it showed.** One bit was wrong in a run's index, so all of a server's replicas were quarantined, while clients overwrote 10 MB a second. Few were copied
again. The manifest grew to 150 to 500 MB, the server ran out of its 400 MB of heap, and so did every later start.

**Cause.** Four things in a row. A quarantined replica took 12 MiB of entries, with no total for the server. Each checkpoint copied them into its
record, and the manifest kept that copy and made another to write it. The records counted as a backlog of checkpoints, for which snapshots were refused, though
only snapshots could end it. And a start read a file of up to five times the records whole, and parsed copies from it.

**Fix.** `LogRoom` has a total for such entries, past which the follower drops them. A record is a message that shares its bytes with the log, and is no
backlog. The manifest is read and written as a stream, and a start parses without copying. So a folder that the older release left in that state opens with the same heap: one with a manifest of 441 MB did, and was whole 17 s later.

A start also reads the whole log behind the checkpoint, which only the time between checkpoints bounded, as entries need not change any row. Its size now
begins a checkpoint, and in the end stops the logging.

A quarantined replica still takes entries from a leader that has committed less than it has applied. That leader has no snapshot to give, and may need it to commit.

**Cost.** A quarantined replica stops acknowledging sooner, so while another server is down too, writes to its range may wait for its snapshot. A commit encodes its
records three times, for the checksum and for each file.

**Test.** `HeapScenarioTest.aServerWhoseReplicasAreAllDamagedHoldsLittleAndIsMendedUnderLoad` and `theLogThatAStartReadsDoesNotDependOnTheTimeBetweenCheckpoints`,
`ManifestMemoryTest`, `LogRoomTest`.
