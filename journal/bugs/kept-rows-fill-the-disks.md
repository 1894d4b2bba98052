# A burst of moves fills the disks with kept rows, and the room does not come back

## Found by

A model trying to break [the keeping of every departed row](snapshots-lose-movers.md).

## How it showed

With no fault, 2,100 moves of 200 KB items filled volumes of 600 MB that held 30 MB of items. All writes were refused from then on, also after a restart.

## Cause

That fix took away the limit of 32 MiB for each range, so it is a regression. Two older rules make it last.

A leader on a full disk logged nothing, not even that notes are forgotten, so their rows never expired.

And only a sweep frees dead rows. It needs room for the live rows that it rewrites and half of the reserve, which a disk below its reserve hardly ever has.

## Fix

This is open. Notes and their rows now expire on a full disk, but the sweep still does not begin. The operator must add room.

We kept the earlier fix, as the bug before it lost data and this one does not.

Left to try: keep no rows while a disk is near the room that its sweep needs. The leader must decide that and log it, since replicas that each decided would differ.

## Cost

A full disk takes one small log entry for each round of forgetting.

## Test

`SnapshotMoversScenarioTest.keptRowsAlsoGoWhileTheDisksAreFull`. `FullDiskTest.aDiskThatDeadRowsHaveFilledGetsItsRoomBack` is expected to fail.
