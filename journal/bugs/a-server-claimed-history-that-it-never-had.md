# A server claimed history that it never had

## Found by

A model testing feeds and watches, on real processes.

## How it showed

One bit of a server's history flips, and a feed finds that. Quiet ranges then move to the server, and it is restarted. A lagging cursor gave 1,099 of 1,200 changes and said that there were no more. A watch said `ready` with 101 stale items.

A full disk or a torn append damages a block just as well. New replicas copied the gap from that server. And a range that left it and came back had its history copied a second time, so that changes repeated.

## Cause

Keys without a saved tenure counted as having been here since the trim. So a tenure that began or ended before the trim was not saved. But damage raised the trim in memory only, and the restart took it back. The missing record then claimed the range's whole past.

## Fix

The lack of a record now means no history. Every ground replica has a tenure on record, which is saved in the checkpoint that holds the replica, and ended in the one that removes it. The trim is in the same record. A trim that is lost with a restart does no harm, since the block fails its checksum again.

Saving the trim at once would also have passed the case, and was not chosen: it leaves the default that turns any missed save into a silent gap.

The first attempt forgot a tenure's former holders as soon as it lay before the trim, as the old code did. The new test then got `cursor_expired`, though three servers had the history. They are now kept for the retention.

It also marked the record as complete before `meander upgrade`. A model testing the fix took a server back to 0.5.0, which added replicas and left that record alone. Rolled forward, the server had records without a tenure, and copied them a second time. The mark now waits for the upgrade.

## Cost

The coverage is saved at each arrival and removal of a ground replica, also where nothing is recorded. Neighbours with the same past share an entry.

A record of 0.5.0 is read as 0.5.0 meant it, or every cursor would end at the upgrade. So a gap that a server has already come to claim stays until it has passed the retention.

## Test

`FeedScenarioTest.aServerWithDamagedHistoryClaimsNoneOfARangeThatCameLater` and `norDoesItRepeatThatOfARangeWhichComesBack`.
