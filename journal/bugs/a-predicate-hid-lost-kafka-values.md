# A predicate on a cast hid that Kafka's records lost their values

**Found by** a model that checked what the connector assumes of Connect.

**How it showed.** With `StringConverter`, a `Cast` that reached only heartbeats, and a second transform, every change had `value=[B@1ed5b305`. With a cast that reached only changes, the task failed and asked for a cast.

**Cause.** The check of the settings ignored predicates, and the trial of the converter assumed that heartbeats go the way of changes.

**Fix.** `Transforms` follows each of the two through the predicates. A transform that removes the bytes counts only if it surely gets every change, and one that rebuilds the struct counts unless it surely gets none.
If changes may lose their bytes while heartbeats have none left to try the converter on, the settings are refused, unless they name another converter.

Trying the converter on a real change would need no reading of settings, but its size is known only once it is in the topic.

**Test.** `SourceConfigTest.aCastCountsOnlyIfItsPredicateLetsEveryChangeThrough`, and `SourceTaskTest.heartbeatsThatLoseTheirBytesFailNoTaskWhoseChangesDoNot`.
