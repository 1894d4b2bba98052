# An older copy lent for a bad block, though a newer one was at hand

**Found by** seed 887 at b98ccbc0: "copy not used".

**How it showed.** A range had split, and its right part had been merged back. After a disaster its best copy had a bad block. Two old disks were left: one with the parent from before the split, and a newer one with the right part.
`recover` filled the block from the older. The item of that seed came back all the same, under a new version, because its home still had the write as pending. Without such a trace it would have been missing or set back.

**Cause.** The plan ranked the copies of a key range by range: all copies of the best one's range first. That assumes that a range never gets a key back.

Reading that code showed a second fault. A new range listed only the copies of its first key. So a lagging replica of a part that had been merged in was not searched for spare rows, and the plan did not name it.

**Fix** (abf120f4). Copies of one range keep Raft's order, and the lists are merged by generation. A new range lists the copies of all its keys.

**Tests.** `PlanTest.aChildThatWasMergedBackLendsBeforeItsParentsCopyFromBeforeTheSplit` and `aCopyOfOnlyTheLaterKeysIsAmongTheCopies`. The seed passes at b98ccbc0 with this change alone.
