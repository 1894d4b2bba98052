# A feed goes on past a restore of all disks

This is not fixed.

## Found by

A model reviewing the change feed.

## How it showed

All disks are copied at one instant within a barrier. A feed then gives a put, and the copies are restored. The cluster serves without a recovery, and the cursor goes on with no error. The consumer keeps an item that the cluster does not have.

## Cause

A cursor holds the cluster's id, a recovery epoch and a time. Such a restore changes neither of the first two, and the causal clock resumes past the third. Copies that are 20 s apart need a recovery, which does end the cursor.

## Options

| Option | Verdict, on paper |
|---|---|
| A break in the history when a barrier ends under a leader that started within it | A server cannot tell a restore from a restart, so ordinary restarts would end cursors. And the clock of an old copy may resume before the cursor's time, which then skips the break. |
| Each end of a barrier gets a random id, which ranges keep and cursors carry | It would tell the two apart. But ranges end a barrier one by one, and also by lapsing alone, so they have no common id yet. |

## Test

`FeedScenarioTest.soDoRestoredDisksThatNeedNoRecovery`, as a known issue.
