# A server below its reserve that fell behind the log never caught up

## Found by

A model testing the operator's tools.

## How it showed

A server with 200 MB free of 2 GB was restarted, and missed 24 MB of one range's log. It stayed "catching up", though the copies would have fitted a hundred times. When one other server died, every write and search failed.

## Cause

A server below its reserve refused every snapshot. That rule is meant for new replicas, and also struck voters, which no repair replaces while their server is up.

## Fix

A voter takes a snapshot while half of the reserve is free, which is what merges of files may use too.

That was not the whole fix. A model trying to break it gave a voter 381 MiB free and 300 MB to catch up on. Its own copies took it to half of the reserve, where no sweep freed the replaced rows, and it stayed behind.
Those are now [thinned out](kept-rows-fill-the-disks.md). That fails if what is left of each old run is larger than the free space.

An attempt let a voter below half of the reserve take any copy that fitted twice. It passed in the simulator. A real server with 30 MiB free and 96 MB to catch up on went down to 3 MiB, and still stayed behind. It was not landed.

Still open: a voter that remains below half of its reserve stays behind, though another server could take its place. Left to try: have the planner replace it.

## Cost

Such a replica waits for space. `status` reports the full disk, and says to stop no other server.

## Test

`FaultScenarioTest.aFollowerBelowItsReserveCatchesUpByACopy`. `FullFollowerScenarioTest.belowHalfOfItsReserveItCatchesUpOrIsReplaced` is expected to fail.
