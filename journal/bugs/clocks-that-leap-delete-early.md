# Items were deleted early when most wall clocks leapt ahead

## Found by

The documents stated it as a limit. A model testing writes showed it on real processes.

## How it showed

Two of three wall clocks leap an hour ahead. An item with 60 s to live is gone 1.5 s after its write.

## Cause

Expiry went by the wall clocks alone. A server took bounds that contradicted its own at once, however far they leapt.

## Fix

Each report now also carries the time that its server has kept on its monotonic clock. When the wall clocks' time is over a second from what most servers have kept, the control range logs
the difference as their lead, and tells no time until it has. Items expire by the wall clocks less that lead (`Leaps`). Users see only time left, so nothing else shows it.

Holding deletes back for as long as the leap would have made all items late, and longer-lived ones still early, and a restart would have forgotten it.
The leader's own monotonic clock alone would not do: one paused machine would set the whole cluster's time back.

At first only leaps ahead went into the lead. A model that tried to break the fix set the clocks back for 5 s: the time followed them, took their correction for a leap, and stayed an hour
behind. Now both directions do. After a start of most servers the time is no later than the wall clocks say, and no earlier than when it was last logged, which is every 5 minutes.

**Still open:** if most servers start anew with their wall clocks ahead, items go early. We first wrote that nothing can tell this from a long outage, and a model
reviewing the claim refuted it. That holds only if every machine reboots. Where only processes restart, a monotonic reading saved with the boot id gives the true
downtime, and a server that ran throughout contradicts the leap. Neither is built.

## Cost

Cluster version 2, and a report is about 25 bytes longer. Time in which most servers' machines were asleep looks like a leap, so it no longer counts: items go that much later.

## Test

`ExpiryScenarioTest.aLeapOfMostClocksMakesItNeitherEarlyNorLate` and `aLeapThatIsUndoneWhileTheClusterIsDownDoesNotStopTheTime`.
`clocksThatLeapWhileTheClusterIsDownDeleteNothingEarly` is the expected failure of what is left.

## Open: a correction that stays

A model trying to break the fix set clocks that were an hour ahead right, and later restarted all servers. Items were then late by the outage and up to 5 minutes,
which 0.3.0 did not do. After a start, a lead below zero is dropped, since the clocks may have dipped and been set right meanwhile; keeping it would then delete
items an hour early. Late is the lesser harm, so the fix stays. Logging the wall clocks' own reading with the lead might tell the two apart in most cases, and is
untried. `ExpiryScenarioTest.timePassesWhileTheClusterIsDownAlsoAfterItsClocksWereSetBack` shows it.
