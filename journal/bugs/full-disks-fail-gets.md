# While disks were full, gets failed for each item that had a write under way as they filled

**Found by** a model testing the core under faults.

**How it showed.** Two of three disks fell below their reserve beside 50 writers. Gets of 9 to 50 of the busy items then waited 10 s and failed, for as long as the disks were full. Searches gave them all.

**Cause.** The home had logged a write that the ground then refused. It named only that version, and a get takes no older row.

**Fix.** While the ground says that it is unavailable and no step is on its way there, the home also says where the item was before (`LocateReply.former`). The get reads that state only if it has found the new
place to lack the write, and the home has named the same version since. That shows the write to be unacknowledged, which the home alone cannot know: a new leader repeats changes that its predecessor acknowledged.

Two simpler ways were rejected. The home cannot give the new state, whose version changes if the ground refuses it as below its floor. And to take the older row whenever the newer is missing would let
one get see a write and the next miss it, under any load.

At first the home named no former place while it remembered a drop of the layer, since the older row might be a dropped one, so those gets still failed. It now gives the least version that the drop has spared.
If the former place has only an older row or none, and the write is then still found lacking, there is no item.

**What still waits.** A get fails if the new place's range answers no reads, since it may have shown the write already.

**Cost.** Such a get takes four round trips, or seven if its item was dropped. Client and server both need this release.

**Test.** `HeldUpWriteScenarioTest`, in which all eight seeds failed before. Drops have `getsAreAnsweredWhileDisksAreFullSoonAfterADrop` and `getsGiveNoDroppedRowWhileDisksFillDuringADrop`.
