# On a standby, a drop showed a version ten years ahead

## Found by

A model testing the standby.

## How it showed

A watch gave `enter`, a `leave` ten years later, and then a lower `enter`. A consumer in which the higher version wins ignored the item from then on.

## Cause

The mirror did not pass on the source's cut, and only puts and deletes had a kept version.

## Fix

A mirror's drop carries the cut, and the history's records of it keep that. Showing the erased row's kept version plus one would have needed no field. But a drop's own record has no row, and after a promotion that version would be below the source's lost writes.

## Cost

Eight bytes in each record of such a drop. It holds from cluster version 6 on, and clients of 0.7.0 still show the standby's version.

## Test

`PromotionScenarioTest#aDropShowsTheVersionThatItHadInTheSource`.
