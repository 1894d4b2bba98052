# A burst of moves filled the disks with kept rows, and the room did not come back

## Found by

A model trying to break [the keeping of every departed row](snapshots-lose-movers.md).

## How it showed

With no fault, 2,100 moves of 200 KB items filled volumes of 600 MB that held 30 MB of items. All writes were refused from then on, also after a restart.

## Cause

That fix took away the limit of 32 MiB for each range, so it is a regression. Two older rules made it last.

A leader on a full disk logged nothing, not even that notes are forgotten, so their rows never expired.

And only a sweep freed dead rows. It needs room for the live rows that it rewrites and half of the reserve, which a disk below its reserve hardly ever has.

## Fix

Notes and their rows expire on a full disk too. That alone freed nothing.

A disk that is too full for a sweep now **thins** its runs: it writes one at a time anew, without the rows that newer runs override. That needs room only for what is left of the one run, and each makes room for the next.
No format changes, and each server decides for itself. A first version began only below the reserve, and left 42 of 240 MiB free, with no room for a sweep. It now also begins while most rows are dead and no sweep fits.

Thinning was not enough on real servers. Beside two large disks, a small one ran out of space altogether, since a range goes on while its majority has room. That disk could then not save that the rows had expired.
So ranges with a voter below its reserve were let keep only 8 MiB on each server in a retention time. That [was a regression](one-full-voter-refuses-moves.md), and has been taken out.

Two other ways were rejected. To keep no rows near a full disk would lose movers from snapshots again. And a follower that dropped entries to save its room would never learn that the rows had expired.

A disk that ran out of space altogether still stayed so, which struck one of three real servers in two of four runs. The same later fix mends that.

## Cost

A full disk takes one small log entry for each round of forgetting. While it changes, it is read for up to a fifth of the time.

## Test

`SnapshotMoversScenarioTest.keptRowsAlsoGoWhileTheDisksAreFull`; in `FullDiskTest`, `aDiskThatDeadRowsHaveFilledGetsItsRoomBack`, `deadRowsGoThoughNoSweepFits` and `thinningChangesNoRow`.
On three real servers with volumes of 240 MiB, one stayed at 1 MiB free without the fix. With it a majority came back by itself in all four runs, two of them with one volume of 240 MiB beside two of 900.
