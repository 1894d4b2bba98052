# `vouch` ended the doubt about a decayed end of the log

## Found by

A model testing the operator's tools, by reading. The model that fixed it showed it in the simulator.

## How it showed

n3 was cut off. n1 and n2 acknowledged a write and lost power, and the end of n1's log decayed. n1's error offered `vouch` if its disk had not been restored, which was true. After `vouch` the range served without the write.

## Cause

The operator's word stood in for the partings, and the same test of partings ends a doubt. But no operator can know what a cut end of the log held.

## Fix

A server in doubt neither offers `vouch` nor takes it. Its error advises `recover`, which says what may be lost.

## Cost

A torn write cannot be told from a decayed one. So if two servers of a range lose power together, one never returns and the other's last write is torn, the range needs `recover`.

## Test

`OldDiskScenarioTest.aPeerThatWasCutOffDoesNotSettleADecayedEndOfTheLog`. It was not shown on real processes.
