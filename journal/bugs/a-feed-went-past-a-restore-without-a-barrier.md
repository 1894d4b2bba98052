# A feed went on past a restore without a barrier

Fixed in four steps. What no fix can reach is at the end.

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

## Second fix

The first left two cases. The clock could leap both after the copy and after the restore, so that the two pasts had the same times. And eight changes of leader pushed the silence out.

The table's first verdict was wrong: the clock leaps by a day whenever two servers of a range start together, also on running machines. So a timeline now lasts only half a day. If the copies have a cursor's timeline, the restored clocks leap past all its times. If they lack it, that ends the cursor. A silence is now any spell of over half a day without a record, whoever leads. A range keeps 64, and ends a cursor from before those.

A new timeline used to fail each watch that was in its first search. Such a watch now searches again.

## Cost

A server's feeds need the control range once after its start, after a leap, and every 12 hours. Every cursor has a timeline, of some 8 characters.

Some 12 characters in a cursor, 2 bytes in each recorded entry, and 20 for each silence in a recorded range's meta. It works from `meander upgrade` on.

## Third fix

One case was left: the undone change was under way at the instant of the copy, and the cursor had seen no later one.

It was reproduced in the simulator. One range is slow to log a change, and another logs a later one before the copy. The cursor's last record is then in the copies. The item's home had logged the first change too, and makes it again,
so the feed gives it twice with one version. These were worked out on paper:

| Way | Verdict |
|---|---|
| Expire a cursor that is past the saved ceilings too | Misses one that was last used within 4 s of the copy. |
| A digest of each range's last record | A range may get a record between its reply and another's, so an ordinary restart would end good cursors. |
| Each leader logs an empty record after its last, before it closes that time | Two servers' clocks differ by about as much as a commit takes, so the window stays. |
| The client has an empty record logged after each round, before it delivers | **Built.** Right for copies of one instant. Each delivery waits for a write. Full disks do not stop it, since it may use their reserve. |
| The cursor has the last record of each range | Right. But it grows with the ranges, and must follow their splits and merges. |
| The cursor has a checksum of its last minute, which is read again when the timeline changes | No minute is enough: an entry can be under way for as long as its leader is down. And a quiet feed's last records leave the history after an hour, while the timeline changes twice a day. |
| The sum of all ranges' last times, from a second round that only reads | Right, and needs no write. But watches share their rounds, and each would need the sum over its own ground. |
| A new timeline for each delivery | Right, and it would replace the silences. But all feeds would then stand and fall with the control range. |

The cause is that no set of changes of one range implies those of another. So a cursor must name either all that were concurrent, or one entry that came after them all.
That entry is the cursor's *milestone* (`Milestones`). It goes to the range that has just given the last change, and takes a time in that range's silences. The cursor has that time, a cell and its timeline.
When the timeline changes, the client asks the cell's range for it, logs a new one, and reads again what it had read meanwhile. A barrier needs none, since its timeline begins after all writes.

Two things went wrong on the way:

- A milestone first counted as the range's last record. A quiet range needs no history, so that ended good cursors where a server had lost its own. It now has a time apart.
- A watch's reader counted the wait for the milestone as part of its round. On a slow link every round then seemed stalled, and none ended.

It costs a feed or a watch one round trip and one commit for each delivery, and a cursor some 35 characters. That delay has not been measured. All watches of one reader share a milestone, so when the timeline changes, a watch needs a range that may lie outside its area.

On real processes, a cursor of 0.6.0 went on through the upgrade, a client of 0.6.0 took a new cursor, and it outlasted the killing of all servers and was ended by a restore. The change under way was shown only in the simulator.

## Fourth fix

A merged range is silent only while both parts were. So a neighbour's record from a clock that was ahead could cover an undone milestone. This had been reasoned, and put down as out of reach. The simulator shows it, with a neighbour that is cut off and 5 s ahead, and it does have a remedy.

| Way | Verdict |
|---|---|
| Call a merged range silent while either part was | An idle neighbour would end good cursors. |
| Doubt milestones from just before a merged silence | Needs a bound on the clocks, and ends some good cursors of quiet feeds. |
| Log milestones in a range that never merges | Every feed would depend on the control range, or on a home. |
| Keep where each part fell silent before the whole did, with its keys | **Built** (`Lulls`). Exact. |

A lull is dropped with the range's next entry, unless that ends a silence, so most ranges have none. A range keeps 256, and ends a cursor from before those. The case was not tried on real processes, whose causal clocks cannot be set apart.

## What no fix can reach

**Copies from before `meander upgrade`.** Take two runs of 0.6.0 that differ only in whether one change was logged just before the copy, or just after it, while another range logged a later one. The cursor's bytes are the same in both, since it has only the time of the later record.
To the servers, the restore is a restart in both. The one difference is the missing entry, and neither the cursor nor any other range names it. A milestone would, but servers of 0.6.0 cannot log one. Ending every older cursor at each restart of the cluster would be safe, but breaks good ones during the upgrade.

So `docs/upgrades.md` states it as a limit of that step. A cursor of 0.6.0 gets a milestone with its first call after the upgrade, and has the first two fixes until then.

## Test

`FeedScenarioTest.andDisksThatWereCopiedAtOneInstantWithoutABarrier` and `RangeHistoryTest.aMergedRangeWasSilentWhenBothWere`. For the second fix: `FeedScenarioTest.evenIfTheRestoredClocksHavePassedTheCursorAmidNewChanges`, `andHoweverOftenTheRangeHasChangedItsLeaderSince` and `WatchScenarioTest.aBarrierDuringItsFirstSearchDoesNotFailAWatch`. For the third: `FeedScenarioTest.aRestoreEndsAFeedAndAWatchWhoseUndoneChangeWasUnderWayAsTheDisksWereCopied`, and the mutations `*-milestone*`. For the fourth: `andIfItsRangeHasSinceMergedWithOneWhoseClockWasAhead` and the mutation `cursor-lull`.
