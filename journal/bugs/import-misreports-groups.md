# An import misreported groups of items

## Found by

A model testing the connectors.

## How it showed

Of `{"regions":[{"stations":[ITEM]},{"stations":[{"id":"b"}]}]}`, `b` was left out with exit 0 and no word. `[{"name":"x","stations":[ITEM]}]` imported nothing, and
`{"layers":[FeatureCollection]}` imported everything but exited 8.

## Cause

Each array was judged by itself, so one without any position was no list of items, though its siblings were. An array at the top, or under a usual name, had a path of its own
through the reader, which never looked into its elements. And the other path dropped the answer that an element was a collection.

## Fix

All arrays take one path. The reader remembers the paths at which it took items, and those at which it passed over elements, so the order of the groups does not matter.

## Cost

Groups that come before a path's first item are reported as one bad row, not one for each element. An array at the top holds up to 1,000 elements without a position before it reports them.

## Test

In `ExactImportTest`: `aGroupWhoseItemsAllLackAPositionIsReported`, `groupsOfItemsAreFoundInAnyList` and `aCollectionInAListIsNoBadRow`. Six of their seven cases failed before.
