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
behind. Now both directions do. After a start of most servers the time is no later than the wall clocks say, and no earlier than when it was last logged, which is every 5 minutes. The servers' saved times [later became a closer bound](late-expiry-after-short-leaders.md).

A leap during a restart of most servers still deleted early. We first wrote that nothing can tell this from a long outage, and a model reviewing the claim refuted it: that holds only if
every machine reboots. Now each server saves the time with its boot id and uptime (`SavedTime`), and most of those stand in for the kept time. Fewer, down to one, can bear
the wall clocks out or hold the time back. They cannot advance it, since one wrong clock must delete nothing.

A model trying to break the fix also set clocks right that were an hour ahead, and later restarted all servers. Items were late by the outage, since a lead below zero was dropped at a start:
the clocks might have dipped and been set right meanwhile. Uptimes now settle that. After a reboot the lead is kept if the wall clocks have gone on by less than the smallest leap
back that is in it, for then none can have been undone. Comparing with the whole lead would have deleted early where only one of two leaps was undone.

A model reading the code saw that a server which wakes from a pause compared the time with its wall clock without the lead. Under a lead below zero it so trusted a time that
had stood still, and could set deadlines early. It now takes the lead off (`WallClockTest`).

## Cost

Cluster version 2, and a report is about 80 bytes longer. Time in which most servers' machines were asleep while the servers ran looks like a leap, so it no longer counts: items go that much later.
If most machines reboot and the others were paused meanwhile, items are late by that pause.

## Test

In `ExpiryScenarioTest`: `aLeapOfMostClocksMakesItNeitherEarlyNorLate`, `aLeapDuringARestartMakesItNeitherEarlyNorLate`, `aLeapThatIsUndoneWhileTheClusterIsDownDoesNotStopTheTime` and
`timePassesWhileTheClusterIsDownAlsoAfterItsClocksWereSetBack`.

## Open: all machines reboot

No monotonic clock then spans the outage. Take two histories with the same disks, and the same wall clocks at the start:

| | One | The other |
|---|---|---|
| Early | Off for a day | Off for a minute, and the clocks leapt a day ahead |
| Late | The clocks were set back an hour for good, then off for 61 minutes | They dipped an hour, were off for a minute, and were set right |
| Late | Off for an hour, and the clocks were set back by an hour meanwhile | Off for a second |

The servers see the same in both, and an item with half an hour left must go in one and stay in the other. So no rule is right in both, short of a clock outside the cluster. Never counting an outage would
end early deletes, but make every item late after every loss of power. We trust the wall clocks in the first row, and keep the item in the others.

Where a few machines did not reboot, their uptimes could advance the time. But a server whose process was down while most machines were paused has saved a time that is ahead of the cluster's, and looks the same.
Following it would delete early, so such items stay late.

The expected failures are `clocksThatLeapWhileAllMachinesAreOffDeleteNothingEarly` and `timePassesWhileAllMachinesAreOffForLongerThanTheirClocksWereSetBack`.
