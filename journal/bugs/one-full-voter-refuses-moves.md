# One full voter made its ranges refuse moves and deletes, and a disk with no space stayed full

## Found by

A model testing full disks.

## How it showed

With one server of three below its reserve, moves and deletes were refused as `overloaded`, though a majority had room. That went on after the full server had stopped.

## Cause

[A limit on kept rows](kept-rows-fill-the-disks.md) beside a full voter, so it is a regression. The limit was there because a disk with no space at all never got room back, and it did not always prevent that.

Such a disk was stuck twice over. A checkpoint waited on the store's thread, so no thinning could begin, be committed or free a file. And its kept rows were not dead yet: the entry that ends them lay behind others for which it had no room.

## Fix

The limit is gone.

While work waits for space, the store's thread goes on with thinnings and frees files, and drops the results of merges. A thinned run takes the old file's name, since a commit may need megabytes. Failed writes of the manifest give their space back.
A copy that is being sent lets go of its runs without waiting for the checkpoint.

A server that has been below half of its reserve for the retention time lets thinnings drop the kept rows of that age. It does so only where a leader would have forgotten them: not after a start until it has seen the cluster serve, not during a recovery, and not once it has lost touch with a range's majority.

The first version still left real servers full. The scrub, which remembers its place by a run's id, looped for ever in a run that had become shorter, and held all the old files. The copies were blamed first.

Rejected: a floor of space that checkpoints may not use. It would stop elections on a disk that something else has nearly filled.

Left open then, and [mostly mended since](a-full-servers-log-takes-its-room.md): a disk with no space in which no run can be thinned. Live items may have filled it, whose deletes it then cannot save. Or not even the smallest result fits, or the server is restarted and its start does not fit. Not tried: thinning before the start is settled, when the commit that it would rely on is not known to be durable.

## Cost

A burst more often takes a lone small disk to no space. Its ranges' writes were then slow for 5 to 10 s, until their leaders stopped waiting for it, and it stayed behind until the rows had expired. One or two writes in a run failed as `unavailable` while it still led their ranges, as before.

The old file of a thinned run is freed at once, not in pieces. And if both copies of the manifest lose their last commits, `recover` no longer sees a run that was thinned since as missing, though it lacks the rows that those commits overrode.

## Test

In `FullFollowerScenarioTest`, `movesAndDeletesGoOnBesideIt` and `withNoSpaceItsKeptRowsExpireUnlessItIsAlone`; `FullDiskTest.rowsThatAreGivenUpMakeRoomForWorkThatWaits`; `ScrubTest.itGoesOnWhenTheRunThatItIsInHasBeenThinned`.
In `FullDiskTest`, `aDiskWithNoSpaceAtAllGetsItsRoomBack` is expected to fail.

Three real servers took moves of 200 KB items, with one volume of 240 MiB beside two of 1,200. Before, 16 writes were refused as `overloaded`, and the small disk stayed at 0.2 MiB free.
Now none was, in five runs, of which one had items of 8 KB. In four the room came back, once across a restart, and every item was right with another server killed. So it was with three volumes of 240 MiB.
In the fifth the full server was killed at 0.4 MiB free. Moves and deletes went on without it, but its start did not fit, and it stayed full.
