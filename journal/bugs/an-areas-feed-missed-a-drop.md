# The feed of an area missed a drop

## Found by

A model testing the clients and connectors, on real processes.

## How it showed

A feed with a circle gives a put. The item moves to another range, and its layer is dropped. The feed gave no `drop`, so its consumer kept the item.

## Cause

A range recorded a drop only if it had items of the layer. That was how it told the first step from a late repeat, which must leave no record. An area's feed reads only its own ranges.

## Fix

A range also records a drop that is new to it, by its list of erased drops, and marks the record as having found nothing. Only feeds with an area give such a record. After a merge, a drop that only one half had erased counts as new once more.

## Cost

A record of some 60 bytes in each range for each drop of a recorded layer. An area's feed now also gets the drop of an empty layer. It works from `meander upgrade` on.

## Test

`FeedScenarioTest.anAreaGetsTheDropOfAnItemThatHasMovedToAnotherRange` and `RangeHistoryTest.aDropThatOneOfTwoMergedRangesLackedIsRecordedOnce`.
