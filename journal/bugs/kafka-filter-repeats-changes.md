# With a filtering transform, exactly-once repeated changes

**Found by** a model testing the Kafka source.

**How it showed.** With `ExtractField` and `Filter`, and 20 clean restarts of the task, 41 of 337 puts came more than once at `read_committed`.

**Cause.** Only a page's last record had the new cursor. Connect saves no offset for a record that it drops, so it committed the others with the old one.

**Fix.** `Feed.itemized` gives each change the cursor just after it, in a snapshot too, where that is the row's own key.

The page's last cursor on every record would have passed the script. But Connect's source shows that a task cannot tell whether its worker has transactions, and that a task which is stopped while a send is retried commits half a page. Either would have turned repeats into losses.

**Cost.** A cursor is encoded for each record. That was not timed.

**Test.** `SourceTaskTest.theOffsetOfAnyRecordLeadsToJustTheRecordsAfterIt`.
