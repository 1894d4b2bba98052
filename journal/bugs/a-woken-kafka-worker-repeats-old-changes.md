# A woken Kafka worker put old changes after new ones

**Found by** a model testing the connectors, on real processes. It was seen once, and no run without the trigger was made.

**How it showed.** Two workers ran without transactions. The one with the task was paused for over Connect's rebalance delay of five minutes, and the other took over. On waking, the first sent 100,000 old changes again, and was stopped before the last 21,000.
Applied in order, the topic had 1,000 deleted items back, and 1,000 more at old versions. With a delay of 0 the woken task reached the end in three runs of three, so the copy came out right.

**Cause.** From reading: without transactions Connect fences no old task, and `MeanderSourceTask.poll` goes on from the cursor in its memory.

**Fix.** Each offset names the task that made it. Without transactions, a task reads its saved offset at most once a second, just before it hands over a page. If another task has saved one, it sends nothing for 5 s, in which a woken worker stops its task.
Whichever task is left catches up, and then goes back to the other's offset. Connect saves an offset only once its records are in the topic, so these repeats come last.

| Option | Verdict |
|---|---|
| The woken task goes on from the saved offset | The page that it had already handed over would stay last. |
| Go to the other's offset at once | An offset that is saved late may be ahead, and the task's own repeats would stay last. Cursors have no order to tell by. |
| The woken task fails | It cannot tell that it is the older one, and its status could replace its successor's. |

**Cost.** One read of the offsets a second. After a woken worker, all changes since its pause come again, even if it sent none. If that cursor has expired, the task fails.

**A hole in that fix.** A model tried six slices and the default flush interval. On waking, Connect's overdue flush saved the woken task's own offset, so it saw no rival and sent old changes for 2 s. The rebalance that stopped it moved the successor too, whose last commit overwrote the offset to go back to.
Now a task that has stood for 10 s also keeps still for 5 s, whatever offset it sees. That costs 5 s after an outage or a pause of the connector. That model's script, which pauses a worker under heavy writes, still gives a wrong copy, probably from the records that the worker held.

**Why that was not enough.** Old changes stayed last if the woken worker sent some, and no task saw the offset that it then saved: it died first, or that offset was overwritten.
No connector can end this. Connect sends a page without asking its task again, and if the worker then dies, only the topic shows it, which a task cannot read.

**The fix that stands (0.7.0).** Only the broker can fence a producer, so a task now needs transactions, unless `meander.transactions.required=false` says otherwise. The watching of rivals is deleted: it made a wrong copy rarer, and could not be promised.

| How to know that a worker has transactions | Verdict |
|---|---|
| Demand `exactly.once.support=required` in the connector's settings | Connect checks that only as settings are put, not when a worker's own change later. It would also refuse every sound connector of 0.6.0. |
| Look for the worker's class on the stack | Rests on a private name. |
| Watch which thread calls `commit` and `commitRecord` | Chosen. Changes wait for proof, so a Connect that never commits on the polling thread gets none. |

The task holds its changes back until the first heartbeat has settled it. That costs milliseconds, or one interval with `transaction.boundary=interval`.

**Test.** `SourceConnectorTest.aWorkerWithoutTransactionsGetsChangesOnlyIfTheConnectorAcceptsThat`, on a real worker, and `SourceTaskTest.noChangeIsHandedToAWorkerWithoutTransactions`.
