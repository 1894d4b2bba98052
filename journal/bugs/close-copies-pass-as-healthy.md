# Disks restored from copies 20 ms apart passed as healthy, and an item stayed at two places

## Found by

`meander check --faults close-snapshots`, and then a model that showed it on six real servers with one move.

## How it showed

The three disks of an item's home went back to just before a move, and those of its ground stayed as they were just after. `status` was healthy. After
the next move, searches found the item at two places. The reverse, with the ground's disks set back, left it at its old place too.

## Cause

Only batches between peers carried a count of syncs. A home and its ground depend on each other through steps, so one side's disks held what the other's had
forgotten, and no proof of it.

## Fix

A step carries the counts of all its home's voters, and its reply those of the ground's. The receiving leader logs this **hearsay** and sends it on with its entries.
A range forgets an entry only if most of its disks went back, and each of those is then proved old, so the range waits for `recover`.

- The first idea was the sender's own count alone. That proves one disk old, so one old disk at a cold start would have had to stop the cluster, which heals from that today.
- Hearsay cannot be stored as a sighting. A server withholds sightings from a voter that it went on without, and hearsay would get round that and report a fork that never was.
- Logging all hearsay failed `GoodputScenarioTest`. Now only what exceeds the server's own sighting is logged.
- The first test passed without the fix, because it asked `recover` whether it was needed, and that compares homes and ground itself.

That left two gaps, closed later:

- The steps of drops carried no counts, so homes could list items that the ground had erased, or the reverse. Each step now names the disks of all ranges that took the drop's earlier steps, and each reply those of its range.
- Hearsay was sent once, and was gone if its batch was lost. It now goes with every batch of entries until the follower confirms it. A follower that restarts confirms nothing, and is told again.

It works from cluster version 2. Servers of 0.3.0 neither send nor keep counts, so at their start, copies from before the upgrade look like a loss of power.
A reviewing model noted that the rows do differ, as `recover` finds. Running its comparison after every start of all servers would close this case, and hold up each such start by a read of every row. That was not tried.
`anItemIsAtOnePlaceUnderClusterVersionOne` is the expected failure.

## Cost

About 90 bytes in each request of steps and in each reply, and 30 bytes in a batch of the log or to a follower for each server heard of since the last. That last part grows
with the cluster. A batch between peers has up to 20 bytes more for the confirmation, and a step of a drop 30 bytes for each server. Throughput was not measured on real processes.

## Test

`CloseCopiesScenarioTest`, whose eight cases fail without the fix, and `HearsayTest`.
