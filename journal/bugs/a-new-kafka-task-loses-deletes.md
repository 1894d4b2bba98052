# A new Kafka task loses deletes when it crashes

## Found by

A model reviewing the Kafka source.

## How it showed

A new task without transactions sends some puts, and its worker dies. The items are deleted, and the task starts again. The topic never gets those deletes, and nothing fails.

## Cause

Connect saves offsets up to a minute after their records. A task that finds none begins a new feed, which knows nothing of what the first one sent.

## Fix

A new task sends only heartbeats until it reads its first cursor back from Connect. That delays its start by up to one flush of offsets. The snapshot's first page had one item, so `Feed.beforeSnapshot` now gives a cursor with none.
`meander changes --snapshot` saves that cursor first too.

Also, a task of an added slice had no offset to fail on, and began a second snapshot. Each task now checks the first slice's offset as well.

## Test

`SourceTaskTest`, in which the test saves the offsets in place of a worker.
