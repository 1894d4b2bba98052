# Without a snapshot, an early crash of the worker skipped changes

**Found by** a model testing the Kafka source.

**How it showed.** A connector with `meander.snapshot=false` ran, 20 changes were saved, and the worker was killed before its first flush of offsets. None of the 20 reached the topic, and the task ran on.

**Cause.** A task without an offset began "now", and so did the next.

**Fix.** Such a connector begins at `meander.cursor`, which Connect stores with the settings before any task runs. Without it the task fails, and names a cursor.

We looked for a way to keep "now". A second task sees the same settings and the same lack of offsets as the first, so it needs some other durable record.

| Place | Why not |
|---|---|
| The task's own settings | The connector makes them anew at each start, and cannot read the old ones. |
| The topic of heartbeats | A task is not told the brokers, or their credentials. |
| The cluster | The connector may only read. |
| The start of the kept history | It sends up to an hour of earlier changes, and still skips some in silence after a longer outage. |

Forcing an early flush, by having the task restarted, would only have narrowed the window.

**Cost.** A new connector without a snapshot needs one more setting. It no longer waits for the first flush.

**Test.** `SourceTaskTest.withoutASnapshotEveryTaskBeginsAtOneCursorHoweverEarlyTheLastOneCrashed`.
