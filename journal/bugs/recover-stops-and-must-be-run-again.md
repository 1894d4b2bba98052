# `recover` stopped for a slow lender, a restart, or a replaced replica

**Found by** models reading the code, and the last by the simulator's seed 20270112001 at a7183b2d.

| How it showed | Cause | Fix |
|---|---|---|
| "it cannot read the disk of n2" | The founding server gave a lender 30 s for a page, however it was getting on. | It watches the lender's count of rows, as the command does (`WatchedCall`). |
| "it has restarted" | A server forgets its fence and its loans when it restarts. | The command begins a new run, as after an interruption, and holds it to the plan that was agreed. Going on within the old run would leave its calls and unfounded ranges about. |
| "the copy of range is gone, or is not sealed" | A lagging replica was erased, and its range then put a new one on that server. The test for an erased copy went by the range alone. | It goes by the replica. |

**Cost.** A fourth restart still stops the command.

**The fix had a bug,** which a model found while trying to break it. The new run's report lacked the servers that the first had given up, and the ranges that it had founded. It now continues from the first one's.

**Test.** `DoubtfulRowsScenarioTest.aRunOutlastsASlowLender` and `aRunOutlastsARestartDuringTheFounding`, and `UnsureRowsScenarioTest.aLaggingCopyThatIsErasedMeanwhileDoesNotStopTheRun`.
