# `recover` ignored the remnants in a folder that was set aside

## Found by

The simulator, in 5 of 2,000 seeds. A model that was reviewing tests found the cause.

## How it showed

After a disaster, ground whose only copy [lingered](snapshots-lose-movers.md) on a disk that had since been set aside was founded empty. Its items came back one by one, under new versions,
as far as a home listed them. In a sixth seed a remnant was erased between a survey's listing and its reading, and was then looked for among the folders.

## Cause

Only the remnants of the folder in use counted as copies. That was so before, but remnants were rare until every move left one.

## Fix

The remnants of each set-aside folder are listed as copies too. A remnant that has gone is reported as unreadable. The first suspect was [the newest change to loans](a-loan-undoes-deletes.md), but none of the seeds had a loan.

## Cost

A survey reads each set-aside folder's records once more.

## Test

`SnapshotMoversScenarioTest.groundThatLingersInAFolderThatIsSetAsideIsACopy`. The erased remnant has no test but its seed. Neither was shown on real processes.
