# The Kafka source was RUNNING and silent without its topic

**Found by** a model that read Connect's source.

**How it showed.** With a broker that creates no topics, and without `topic.creation`, the connector stayed RUNNING and sent nothing.

**Cause.** Connect's producer waits without end for a topic, on the task's own thread.

**Fix.** Heartbeats move each task's saved offset. So the connector watches those, and fails with the likely causes if one stands still for `meander.stall.ms` while the cluster and Kafka answer. That covers any other silence too.

Interrupting the task would have failed it in each outage of Kafka. Requiring `topic.creation` would have refused the command in the docs of 0.5.0.

**Cost.** A call to the cluster every 30 s. A worker that saves offsets less often than every three minutes needs a higher setting.

**Test.** `SourceConnectorTest`, with a real broker and worker.
