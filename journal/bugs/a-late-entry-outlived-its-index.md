# A late copy of an index's entries stayed after the index was removed

## Found by

A seed of the simulator, in [the check of 0.7.0](../checking-0.7.0.md).

## How it showed

Rows that no lookup reads stayed on the ground for good.

## Cause

Entries ignore floors, and the ground erased an index without remembering that.

## Fix

The ground is told of the erasure before it erases, and then leaves out that index's entries. It needs no list of past indexes: a number up to its table's revision that the table lacks has been removed.

Refusing such a call at the leader would have needed no flag in the entry. But the ground may hear of an erasure while homes still write, and they would wait for each other.

## Cost

One more round in the removal of an index. It holds from cluster version 6 on.

## Test

`IndexEntryRulesTest#aPutThatComesAfterItsIndexHasBeenErasedLeavesNoEntry`.
