# A feed goes on past a restore of all disks

## Found by

A model reviewing the change feed.

## How it showed

All disks are copied at one instant within a barrier. A feed then gives a put, and the copies are restored. The cluster serves without a recovery, and the cursor goes on with no error. The consumer keeps an item that the cluster does not have.

## Cause

A cursor holds the cluster's id, a recovery epoch and a time. Such a restore changes neither of the first two, and the causal clock resumes past the third. Copies that are 20 s apart need a recovery, which does end the cursor.

Working out the fix showed two more ways to the same silence.

- The same copies are restored twice, each time with a recovery. Both recoveries can have the same epoch.
- A cursor from late in the barrier has seen no undone change, but may be ahead of the restored clocks, and then skips new ones. The clock's leap of a day at the start hides that, unless it also leapt within the barrier.

## Options

All but the last were ruled out on paper.

| Option | Verdict |
|---|---|
| A break in the history when a barrier ends under a leader that started within it | A server cannot tell a restore from a restart, so ordinary restarts would end cursors. And the clock of an old copy may resume before the cursor's time, which then skips the break. |
| Each range makes a random id when its barrier ends | Ranges end it one by one, so a cursor would need many ids, and a merge would have to keep them all. |
| `snapshot end` makes the id | A barrier also lapses without it, and does so after a restore. |
| The version clock's reading at the end stands for the id | It trusts the wall clocks, which a restore of whole machines takes back too. |
| A marked range closes no time past a horizon, to which the clock leaps at the end | It only ends the third case, and one restart that leaps would stop all feeds for the rest of the barrier. |
| **The control range makes the id, when a server first needs one** | Chosen |

## Fix

A cursor carries the id of a *timeline*. A server answers only under one that was made after its ranges' last barrier or recovery, and checks that the cursor's is in the control range's list. `Timelines` has the argument.
Barriers still need no control range, and a cluster that has had none never asks it. The list has the last 1,024, so a cursor that sleeps through 512 barriers expires.

A page of a feed's snapshot leaves out items that have changed. So it now reads the history even when it has no rows, and is read again if the timeline changed meanwhile.

Copies that were taken without a barrier [need another rule](a-feed-went-past-a-restore-without-a-barrier.md). This one does not cover one round whose requests are in flight from before all servers stop until after the restored barrier ends, which their timeout of seconds rules out in practice.

## Test

`FeedScenarioTest.soDoRestoredDisksThatNeedNoRecovery` and the four after it, every seed that restores snapshots, and the mutations `timeline-*`.
