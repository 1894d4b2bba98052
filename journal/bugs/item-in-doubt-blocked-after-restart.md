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

## What is left

Disks that are restored from snapshots still take the clock back, if the wall clocks are behind it. The client cannot give the item a new id, since it cannot know that the write in doubt is gone for good:
that write would be accepted once the clock had caught up. Nor may a server follow a client's stamp. So the item is refused to that client for as long as the clock went back. Other clients can write it.

With `checkpoint.ms` raised, the clock may go back by that much. A first version also put it in each batch of the log, which covered that. But those nine bytes changed the timing of
`GoodputScenarioTest.goodputHoldsAtThreeTimesCapacity` on three servers, whose 99th percentile went from 1.3 to 2.3 s, over its limit of 2 s. Seven other seeds gave 1.0 to 1.6 s either way.
That points to a rare slow case in admission, which was not found and is still there.

## Cost

A lone server, when idle, now writes a small checkpoint each second, as those with peers already did.

## Test

`VersionClockScenarioTest`, whose case with restored disks is expected to fail.
