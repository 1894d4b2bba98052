# Servers that started before their volumes were mounted ended cursors for good

**Found by** a model following other testers' leads.

**How it showed.** Only two disks had a range's latest records, and both servers started on empty folders. Cursors expired, and stayed so when the volumes were back.

**Cause.** The empty disk at the old address said that it lacked the history. Clients believed it, and so did the new replicas, which gave that stretch up for good. Clients also counted a replaced disk as lost, though it may come back.

**Fix.** A reply names the disk that gives it, and any other than the one that was meant counts as silent. A replaced disk is waited for like one that is down, until it is gone. The name is in the reply, and not in the request, so that it needs no new version.

**Cost.** Where the disks are really lost, calls are `unavailable` until the ranges have been repaired or recovered, and expire only then.

**Test.** `FeedScenarioTest.disksThatAreNotMountedForAWhileEndNoCursor`.
