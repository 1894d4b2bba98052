# A restore said "complete" after a recovery had lost its items, or after it was given up

## Found by

A model testing the operator's tools.

## How it showed

A restore was building its indexes when three of five disks were lost, and `recover` ran. It exited 0 with 18,037 of 20,000 items. Given up at the same point, it exited 0 with none.

## Cause

It looked at its ledger, the epoch and the count before the indexes, which may take hours. Its last step took a missing ledger for its own success.

For one layer, the count had a second hole. It compared all the layer's items with the lasting ones, so each item that expires covered for a lost one.

## Fix

It checks again after the definitions. The last step looks for a recovery before and after its drop, by a new client's map, since a stalled process has an old one. It fails if that drop has deleted nothing, unless an earlier attempt of its own may have.

A home now counts one layer's lasting items on request, by reading its disk. Keeping that count would have slowed every write with a deadline. The ledger cannot work it out, since it does not know which items have expired.

The servers do not test the epoch with the last drop: a home does not know of a recovery of the ground. So a recovery within that step can leave the layer open. The command then says so, and exits 4.

## Cost

Two more connections and one more count. At the end of a layer's restore, each home that has deadlines is read twice. Before cluster version 6 the count is as it was.

## Test

`BackupCommandsTest#aRecoveryWhileTheIndexesAreBuiltLeavesTheRestoreUnfinished`, `#aRestoreThatIsGivenUpJustBeforeItsEndDoesNotPassForComplete` and `#norDoTheyInTheRestoreOfOneLayer`.
