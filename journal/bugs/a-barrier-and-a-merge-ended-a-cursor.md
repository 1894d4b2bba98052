# A cursor that was given in a barrier, on merged ground, expired for no reason

## Found by

Seed 1829 of the simulator, at 57b18f0d. The code at fault is 0.7.0's.

## How it showed

An archive said that the cluster had been restored or recovered, and left a gap. Neither had happened.

## Cause

In a barrier no milestone is logged, and the range's last entry stands in. In a merged range that can be the other part's record, which lies in a [lull](../../replica/src/main/java/dev/meander/server/range/history/Lulls.java) of the cursor's own cell.
When the timeline then changed, the milestone was checked, and taken for one that a restore had undone. A merge just after a true milestone would do the same.

## Fix

The reply gives the last entry that lies in no lull of that cell. Leaving the lull's last instant out of it would have been shorter. But two halves of a split whose clocks are behind can give the same time to a milestone and a record.

## Cost

None.

## Test

`RangeHistoryTest.theLastEntryOfEachPartOfAMergedRangePassesForAMilestone`. The seed failed without the change and passed with it, on one build.
