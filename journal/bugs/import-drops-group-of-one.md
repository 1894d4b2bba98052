# An import dropped the only item of an only group

## Found by

A model trying to break the [mend for groups of items](import-misreports-groups.md).

## How it showed

In JSON converted from XML, the only station of a country's only region was not saved, with exit 0 and no word. So was `C` in `{"north":{"stations":[A]},"south":{"stations":C}}`, and a row without a position in its place.
After an object with over 1,000 keys, a group without positions was no longer reported.

## Cause

What was no list of items counted only if its path was exactly that of one. `countries[].region.station` is not `countries[].region[].station`, nor is `south.stations` `north.stations`. And only 1,000 paths that were passed over were remembered.

## Fix

An object with an id and a position that is neither read nor a group is a bad row, wherever it is. That needs no comparing of paths.

Paths are compared without their brackets, so the only station is read. What has an id but no position is also reported if a list of the same name and depth has items. Paths beyond the 1,000 go in a Bloom filter, which can only err towards a report.

Still open: in `{"north":[A],"south":[{"id":"b"}]}`, `b` is left out with exit 0. That file has the very shape of `{"stations":[A],"routes":[{"id":"r"}]}`, where a route is no bad row, so no rule can be right for both. A note now names such lists.

## Cost

`{"origin":ITEM,"results":[...]}` exits 8, though all its results are saved. So does a file whose references to items have the name and depth of the items' own list. The filter takes 11 MB, in a file that needs it.

## Test

In `ExactImportTest`, from `theOnlyItemOfAnOnlyGroupIsRead` to `aListWithoutPositionsUnderANameOfItsOwnIsReported`, which shows what is open. All failed before, but for `whatElseAWrapperHasIsNoBadRow`, which guards the other side.
