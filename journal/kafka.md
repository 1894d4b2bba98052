# A Kafka source whose offsets are the feed's cursors

Connect saves an offset with each record, and at first only the end of a page had a cursor. The options were weighed on paper, and nothing was timed.

| Option | Verdict |
|---|---|
| The page's first cursor, and a count to skip | A snapshot's page differs when it is read again, so a skip could lose an item. |
| The first cursor on all records but the last | Chosen for 0.5.0, and [wrong](bugs/kafka-filter-repeats-changes.md) as soon as a transform drops the last. |
| **A cursor for each change** | Chosen. Only a feed that asks for it does the work. |

- **Heartbeats.** A quiet layer's saved cursor would expire, so a task writes records to a second topic.
- **Slices are a setting of their own.** If they followed `tasks.max`, raising that would start new tasks without offsets, and leave a silent gap.
- **No tombstones.** A delete's record carries its version.

`SourceConnectorTest` starts a broker and a worker as processes, which also tries the plugin's folder. It kills the worker amid writes, and then the server. It takes 30 s on two cores. It does not try TLS. `SourceTaskTest` stands in for the worker.
