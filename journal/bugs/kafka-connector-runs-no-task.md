# With more slices than tasks, the connector ran and did nothing

**Found by** a model testing the Kafka source.

**How it showed.** With `meander.slices=2` and the default `tasks.max`, the status was `RUNNING`, with no task and no message.

**Cause.** The check threw in `taskConfigs`, which Connect only logs and retries.

**Fix.** It is made in `validate`, and at each start for settings that are stored already. Wrong addresses were just as silent, since a task takes them for an outage. So `validate` also connects.

**Cost.** A connector cannot be made or changed while the cluster does not answer.

**Test.** In `SourceTaskTest`: `settingsThatWouldLeaveChangesOutAreRefused` and `addressesAtWhichNothingAnswersAreRefused`.
