# `recover` brought back a dropped layer, and a restore that had ended

## Found by

A model trying to break the fix of drops in doubt, and a model testing the operator's tools.

## How it showed

A server died before or during a drop, which then succeeded. A home and some ground were later revived from its disk. 48 dropped items came back, 37 of them on no list.

Likewise a server died during a restore, which completed. The home that was revived from it refused every write for good, as if the restore were still running, while `status` was healthy.

## Cause

A recovery asked only for drops that were unfinished. It ignored the cleared cuts of other homes, what other ground had erased, and which restores the other homes had ended.

## Fix

It now reads the state of every home and ground range before it compares (`UnfinishedDrops`). A drop that any has cleared or erased has had all its cuts, and each was above its stamp. So the comparison deletes a revived home's items of that layer up to the stamp.
If the home's copy had surely not seen the drop, that goes for all that the copy holds, and for what lies on ground that had not erased it. That needs a drop which began at cluster version 2: an earlier one leaves no trace in a home that has forgotten it.

Backdated cuts would have done the same, but only some time after the command, and with one more run over all ranges for each drop that anybody remembers.

Revived homes also take the latest restore that any home has ended, and one that a sound home has open.

## Cost

Cluster version 2. A ground range's record holds its last drop of up to 64 layers. A recovery makes one more call to each ground range.

## Test

`DropScenarioTest.aDropThatHasEndedTakesTheItemsOfAHomeAndGroundThatHaveMissedIt` and `aRevivedHomeDoesNotWaitForARestoreThatHasEnded`.
