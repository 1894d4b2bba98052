# A Kafka source whose offsets are the feed's cursors

Connect saves an offset with each record, but only the end of a page has a cursor. The options were weighed on paper, and nothing was timed.

| Option | Verdict |
|---|---|
| The page's first cursor, and a count to skip | A snapshot's page differs when it is read again, so a skip could lose an item. |
| A cursor for each change | New API, and work for every other consumer |
| **The first cursor on all records but the last** | Chosen. A crash repeats a page, and with Connect's transactions, which end with each poll, nothing. |

- **Heartbeats.** A quiet layer's saved cursor would expire, so an idle task writes records to a second topic.
- **Slices are a setting of their own.** If they followed `tasks.max`, raising that would start new tasks without offsets, and leave a silent gap.
- **No tombstones.** A drop does not name its items in the feed, so a compacted topic would be wrong after the first one anyway.

The test starts a broker and a worker as processes, which also tries the plugin's folder. It kills the worker amid writes, and then the server. It takes 30 s on two cores. It does not try TLS. `SourceTaskTest` tries an expired cursor.
