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

The reader remembers the paths at which it took items, and those at which it passed something over, so the order of the groups does not matter. A collection is no longer reported.

The first fix also searched the elements of an array at the top. A model trying to break it found within minutes that this turned loud failures into silent ones: shops whose position was not recognised were dropped, because one had a list of doors.
That part is undone, so such an array gives bad rows, as in 0.3.0.

The same tester's cases also held under a wrapper, and are mended there. An element with an id that gave no list is a bad row beside those that did. An object at a list's path is a list of one. Groups are read before a collection
that follows them. A group's `crs` counts, and one with too many members is reported.

Not changed then, but [later](import-drops-group-of-one.md): `{"north":{"stations":[ITEM]},"south":{"stations":[{"id":"b"}]}}` passes over `b`. Going by the last name alone would report the references in `{"stations":[...],"routes":[{"stations":[{"id":"b"}]}]}`, and nothing in that list has a position.

## Cost

Groups that come before a path's first item are reported as one bad row, not one for each element. A group with an id and no member for its list is a bad row.

## Test

In `ExactImportTest`, from `badRowsAreReportedThoughOneHasAListOfItems` to `aGroupWhoseItemsAllLackAPositionIsReported`. All failed before, but for `anEmptyGroupIsNoBadRow`, which guards the other side.
