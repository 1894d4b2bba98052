# A feed went on past a restore without a barrier

Fixed but for the cases at the end.

## Found by

The model that fixed [restores from a barrier](a-feed-goes-on-past-restored-disks.md), by reading. A model fixing the feed then showed it on real processes.

## How it showed

Three servers are paused or stopped, and their folders copied. A feed and a watch then get a put, and the copies are put back. The cluster serves by itself, without the put. Both cursors went on with no error.

## Cause

To the servers, that restore is a restart. Only the cursor could know better, and it held nothing that differs between the two.

## Fix

A cursor has the time of the last record that its ranges had. Each range keeps its last eight *silences*: from its last record before a change of leader to its first after it. A restore ends every lead. So if that record is undone, every range of the cursor's ground was silent at its time, and the cursor expires. A range that cannot tell says that it was not, so no good cursor ends.

A cursor may also be ahead of the restored clocks. It was then `unavailable` until they caught up. A leader that has heard a quorum since the request came now ends it.

A cursor that is given an area forgets its record. A model testing the fix found that a gateway of 0.5.0 kept it, which ended a good cursor. So the cursor also says whether the record is of all ground (`FeedCursorTest`).

| Other way, on paper | Verdict |
|---|---|
| A new timeline at each leap of the clock | Processes that restart on running machines do not leap. And the cursor's own timeline is in the copies. |
| Expire cursors past the saved ceilings of the clocks | Misses the first 4 s after the copy. |
| Read the cursor's last change again | A read of the disk for each call of a quiet feed, and a listing has no such change. |
| Name the record's leader too, as Kafka's leader epochs do | Exact. But a watch knows only the records that it is dealt, so each record would have to carry that, in a new format. |

## Cost

Some 12 characters in a cursor, 9 bytes in each recorded entry, and up to 160 in a recorded range's meta. It works from `meander upgrade` on.

## Left open

The cursor still goes on in these cases, which a barrier rules out.

- The clock leapt both after the copy and after the restore, so that the two pasts have the same times. And the consumer returns only when the restored cluster has had changes before and after the cursor's time.
- A range has had changes under eight more leaders before the consumer returns.
- The undone change was under way at the instant of the copy, and the cursor has seen no later one.

## Test

`FeedScenarioTest.andDisksThatWereCopiedAtOneInstantWithoutABarrier` and `RangeHistoryTest.aMergedRangeWasSilentWhenBothWere`. `FeedScenarioTest.evenIfTheRestoredClocksHavePassedTheCursorAmidNewChanges` shows the first open case, and is expected to fail.
