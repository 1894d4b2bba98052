# While disks were full, gets failed for each item that had a write under way as they filled

**Found by** a model testing the core under faults.

**How it showed.** Two of three disks fell below their reserve beside 50 writers. Gets of 9 to 50 of the busy items then waited 10 s and failed, for as long as the disks were full. Searches gave them all.

**Cause.** The home had logged a write that the ground then refused. It named only that version, and a get takes no older row.

**Fix.** While the ground says that it is unavailable and no step is on its way there, the home also says where the item was before (`LocateReply.former`). The get reads that state only if it has found the new
place to lack the write, and the home has named the same version since. That shows the write to be unacknowledged, which the home alone cannot know: a new leader repeats changes that its predecessor acknowledged.

Two simpler ways were rejected. The home cannot give the new state, whose version changes if the ground refuses it as below its floor. And to take the older row whenever the newer is missing would let
one get see a write and the next miss it, under any load.

**What still waits.** A get fails if the new place's range answers no reads, since it may have shown the write already. It also waits, as before, while the home remembers a drop of the item's layer: the older row may be a dropped one.

**Cost.** Such a get takes four round trips. Client and server both need this release.

**Test.** `HeldUpWriteScenarioTest`, in which all eight seeds failed before. The wait after a drop is an expected failure there, `getsAreAnsweredWhileDisksAreFullSoonAfterADrop`.
