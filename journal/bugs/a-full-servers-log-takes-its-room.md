# A full server logged more than it could retire, and stayed full

**Found by** models testing full disks, in [two](a-restarted-full-server-never-thins.md) earlier [fixes](one-full-voter-refuses-moves.md).

**How it showed.** A small disk beside two large ones ran out of space while its ranges went on. It stayed so after the items had been deleted, after its kept rows had been thinned out, and after a restart.

| Cause | Fix |
|---|---|
| A follower logged entries whatever was free. The checkpoint that would retire them writes the unapplied ones twice more, did not fit, and held up all later work. | It takes entries only while three times its unretired log fits, beside the changed rows. A cramped disk checkpoints at each tick. |
| The deletes stood in the leader's log behind puts that did not fit, and a disk below half of its reserve refused every copy. | Such a follower asks for a copy, and takes one that fits and is at most half of what it replaces. |
| A retired log kept up to 48 MiB of spare segments, and gave back one each 10 s. | A disk that is short of room keeps none. |
| A start writes the manifest anew, and needed room for a third copy. | Without that room, each copy in turn is emptied and written anew. |

The order of the last matters. The copy that is older goes first. Of two that read the same, `b` does, since only `a` is sure to have been synced.

A fixed floor of free space was weighed again. A disk that something else has filled to below it would never follow, not even an idle range, and one more failure would stop that range.

**Cost.** While a full disk rewrites its manifest, it has one copy. If something else takes the room that it has just freed, that lasts until there is room again. A follower with under about 3 MiB free that has fallen behind cannot catch up from the log.

**Left.** If something else takes the last of the space while a checkpoint is under way, that checkpoint still holds up all later ones, and with them the deletes. It would have to be merged with them, and they cannot be logged meanwhile.
`FullDiskTest.aDiskWithNoSpaceAtAllGetsItsRoomBack` shows that, and is expected to fail. A disk also stays full if what is left of each range, or of each run, is larger than its free space, or if a start has no room to copy the last group of its log.

On real servers, a disk of 200 MiB was filled with items and restarted, and 95% of the items were deleted. Before, it was still full 100 s later. Now it had 182 MiB free within seconds. That is one run each.

**Test.** `FullFollowerScenarioTest.itLogsNothingThatItCouldNotRetireAndDeletesReachItAsACopy`; in `FullDiskTest`, `theLogLeavesRoomForTheCheckpointThatRetiresIt`, `aRetiredLogGivesItsRoomBackAtOnce` and `aStartFitsInTheRoomThatItsManifestHas`.
