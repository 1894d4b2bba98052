# Ground that failed every call was amber, and "choosing a leader"

## Found by

A model testing access and monitoring.

## How it showed

One replica was killed and the link between the other two cut. Twenty seconds later searches failed, while the map showed the amber of ground that
serves.

## Cause

Both `status` and the map judged a range by its servers' states alone, and the map did so with code of its own.

## Fix

A range with no leader, while one of its servers has been down for longer than an election takes, is said to fail. The status carries each range's
verdict, and the map paints by it, so held and wholly damaged ranges are red too. A range whose servers were all up but could not reach each other was
still only "choosing a leader". So servers now report the replicas that have long found no leader, and a range fails if most of its voters say so.

## Cost

One more field in the status, which old clients ignore, and one in a report.

## Test

`SignalsScenarioTest.aRangeWhoseLastTwoServersCannotReachEachOtherIsSaidToFail`, and `soIsOneWhoseThreeServersCannot`. Both failed before.
