# One server's wrong clock took the time from a backup's items, and added it to new ones

## Found by

A model testing backups, and one testing the core.

## How it showed

One of three servers is dead, and another restarts with its wall clock two days ahead. A backup records items with a day to live as having 1 ms, and the restore loses them: 492 to 3,605 of 5,000.
Items that are put meanwhile outlive their time by the clock's whole error, even once it is right.

## Cause

With two readings of three, the bounds on the time run from the right clock to the wrong one. A restarted server has no narrower ones. It counted both time left and new deadlines from the upper bound.
Before it had any bounds, it gave readers its own clock.

## Fix

- Time left is counted from at most 2 s above the lower bound, which is as long as an expiry waits. The lower bound itself would give a get more time than its put had asked for.
- A reply says when its time is only the server's own, and a client then keeps what it knew. An export does not begin until each home with expiring items knows the time.
- A server that was told bounds over 5 s wide sets no deadline, and refuses such writes.

## Cost

Writes with a time to live are refused while the clocks that can be heard leave the time open by over 5 s. Exports of expiring items need their homes' leaders to have heard from the control range since they started.
If the wrong clock is behind, a backup gives items too much time.

## Test

`ExpiryScenarioTest.oneClockThatIsAheadTakesNoTimeFromExportedItems`, `twoClocksThatDisagreeSetNoDeadline` and `withoutTheTimeAWriteThatNeedsItIsRefusedAndAnExportWaits`.
