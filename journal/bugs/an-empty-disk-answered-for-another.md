# Servers that started before their volumes were mounted ended cursors for good

**Found by** a model following other testers' leads.

**How it showed.** Only two disks had a range's latest records, and both servers started on empty folders. Cursors expired, and stayed so when the volumes were back.

**Cause.** The empty disk at the old address said that it lacked the history. Clients believed it, and so did the new replicas, which gave that stretch up for good. Clients also counted a replaced disk as lost, though it may come back.

**Fix.** A reply names the disk that gives it, and any other than the one that was meant counts as silent. A replaced disk is waited for like one that is down, until it is gone. The name is in the reply, and not in the request, so that it needs no new version.

That passed the first test, and was not enough. On real servers, with 150 MB after the cursor, a drain had moved all ranges off both disks. No range named them, so they were gone within seconds, and the cursor expired as before. A replaced disk now also stays while a running server reports it as a source of history, for up to the retention.

**Cost.** Where the disks are really lost, such cursors are `unavailable` for up to `history.retention-ms`, as for servers that are down, and expire only then. An archive or a mirror stands still for as long.

**Test.** `FeedScenarioTest.disksThatAreNotMountedForAWhileEndNoCursor`.
