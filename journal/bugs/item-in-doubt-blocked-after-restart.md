# After a restart of all servers, a client could not write an item whose last write was in doubt

## Found by

A model testing the core under faults.

## How it showed

One server had once started with its wall clock an hour ahead. Later the cluster had no write for 45 s, and all servers went down under one put. After their restart,
that client's puts of that item failed as `overloaded`, and its others were saved.

## Cause

The version clock restarted from the wall clock or the highest version, and so went back by the quiet time. An item in doubt
[keeps its client id and takes only higher stamps](late-write-undoes-a-later-one.md), which the servers refused as ahead of their clock.

## Fix

From cluster version 2, a server puts its clock in a checkpoint once a second, and resumes from there. The clock goes back by a second or two at most, which a write's retries outlast.
A write that runs out of time on its stamp is `unavailable`, and says why.

Saving a time ahead of the clock would close that gap too, but each quick restart would then push the whole cluster's clock on, and shorten the life of receipts.

That left disks restored from snapshots, and a long `checkpoint.ms`. The client cannot give the item a new id, since the write in doubt would be accepted once the clock had caught up. Nor may a server follow a client's stamp.

So the write now says that its stamp has to outrank a doubt, and from cluster version 2 a home takes it however far ahead it is. Its version comes from the clock, which no client moves. A version had to exceed its stamp only so
that the receipt would outlast it, and a receipt now lasts until both are forgotten. Older entries lack the flag and older receipts have the lower stamp, so they mean what they did.

A home that `recover` revives refuses writes from before its loss by their stamps, so it took a late copy of such a write for a new one. The write now also carries the servers' clock at its stamping (`stamped_at`),
and that is held against the clock and against what the home has forgotten, as any other write's stamp is.

An attempt to put the clock in each batch of the log covered only `checkpoint.ms`. Its nine bytes also changed the timing of
`GoodputScenarioTest.goodputHoldsAtThreeTimesCapacity` on three servers, whose 99th percentile went from 1.3 to 2.3 s, over its limit of 2 s. Seven other seeds gave 1.0 to 1.6 s either way.

## Cost

A lone server, when idle, writes a small checkpoint each second, as those with peers already did.

Such a receipt stays until the clock has caught up, also if its item is deleted. A row takes 64 of them, and refuses further clients that are ahead.

## Test

`VersionClockScenarioTest`, and the two tests of stamps ahead in `HomeStateTest`. The late copy after `recover` is in
`VersionClockScenarioTest.aLateCopyIsNotAppliedAgainByAHomeThatHasLostItsReceipt`.

## Open: the write in doubt itself, after both losses

If the clock goes back, `recover` then loses the receipt that outranked the write in doubt, and the network holds that write until the clock has caught up, it takes effect, once, after its client's later write or drop.
No disk has a trace of it, and its stamp is that of a new write. Telling them apart needs something in every write that a restore changes, and a restored server need not know that it was restored. The end of the same test is the expected failure.
