# The Kafka source was RUNNING and silent without its topic

**Found by** a model that read Connect's source.

**How it showed.** With a broker that creates no topics, and without `topic.creation`, the connector stayed RUNNING and sent nothing.

**Cause.** Connect's producer waits without end for a topic, on the task's own thread.

**Fix.** Heartbeats move each task's saved offset. So the connector watches those, and fails with the likely causes if one stands still for `meander.stall.ms` while the cluster and Kafka answer. That covers any other silence too.

Interrupting the task would have failed it in each outage of Kafka. Requiring `topic.creation` would have refused the command in the docs of 0.5.0.

**Cost.** A call to the cluster every 100 s. A missing topic shows after ten minutes. Workers that save offsets or reassign tasks much later than by default need a higher setting.

**Test.** `SourceConnectorTest`, with a real broker and worker.

**The fix brought a bug,** found by a model that read it. The limit was 180 s, but Connect leaves a lost worker's tasks unassigned for 300 s, so one lost worker left the connector FAILED.
A connector cannot see whether its tasks are assigned, so the limit is now above all of Connect's default waits together. `SourceTaskTest.aLostWorkersTaskSavesAnOffsetBeforeTheConnectorFails` takes those from Connect itself.
An alarm in the task would need no such sum, but it could only interrupt the task, and so a false one would stop the records.
