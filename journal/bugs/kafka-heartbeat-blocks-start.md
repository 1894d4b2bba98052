# Usual settings of Connect kept the first heartbeat, and so all changes, from being sent

**Found by** a model testing the Kafka source.

**How it showed.** A transform of the value, or a compacted topic, failed the task. With `errors.tolerance=all`, or a filter of heartbeats, it was `RUNNING` and sent nothing.

**Cause.** A heartbeat was a bare string without a key, and Connect transforms it like any record. The task then waited for an offset that was never saved.

**Fix.** A heartbeat has the key and the schema of a change. If Connect reports one as dropped, the task fails and says what to change. Heartbeats also go out beside changes, since a filter may drop all of those.

Our first fix relied on that report alone. A model that tested it found that a worker with transactions makes none if it has dropped all of a poll's records. So a heartbeat that is unreported when a transaction ends counts as dropped too.

Debezium's heartbeats have a structure of their own, and its manual has users keep transforms off them with predicates. A transform that names a field of a change would still have failed on such a heartbeat.

**Cost.** A schema registry that holds the old schema of `TOPIC.heartbeats` must be allowed the new one. A connector that filters heartbeats out now fails.

**Test.** `SourceTaskTest.aHeartbeatHasTheFormOfAChangeAndMustNotBeDropped`. `SourceConnectorTest` runs with `ReplaceField`.
