# A server below its reserve that fell behind the log never caught up

## Found by

A model testing the operator's tools.

## How it showed

A server with 200 MB free of 2 GB was restarted, and missed 24 MB of one range's log. It stayed "catching up", though the copies would have fitted a hundred times. When one other server died, every write and search failed.

## Cause

A server below its reserve refused every snapshot. That rule is meant for new replicas, and also struck voters, which no repair replaces while their server is up.

## Fix

A voter takes a snapshot while half of the reserve is free, which is what merges of files may use too.

That is not the whole fix. A model trying to break it gave a voter 381 MiB free and 300 MB to catch up on. Its own copies took it to half of the reserve, where [no sweep frees the replaced rows](kept-rows-fill-the-disks.md), and it stayed behind. Left to try: have the planner replace such a voter.

## Cost

Below half of the reserve such a replica still waits for space, and is not replaced. `status` reports the full disk, and says to stop no other server.

## Test

`FaultScenarioTest.aFollowerBelowItsReserveCatchesUpByACopy`.
