# An import took a list of columns for an item, and hid what it left out

## Found by

A model trying to break the [mend for items outside lists](import-drops-group-of-one.md).

## How it showed

A sound reply of CARTO exited 8 for its `fields`, and so did JSON-LD for its `@context`. That mend had brought this.

`{"lockers":[ITEM],"bikes":{"b1":{"lat":1,"lon":2}}}` lost its bikes without a word. After 20 other notes, no note named a list that was left out. Three items outside lists at one path counted as one bad row.

## Cause

An object counted as an item by the names of its members alone, and was passed over in silence if none was an id. All notes shared one limit. Only the first line at each path was kept.

## Fix

A coordinate's member must also have a value that may hold degrees. Asking for any digit would not do, as CARTO has `"pgtype":"float8"`. `@context` is skipped. The notes on what is left out have limits of their own, and every item outside a list is counted.

Still open: items keyed by their ids get a note, but the exit code is 0. They have the very shape of `"viewport":{"northeast":{"lat":1,"lon":2}}`, which is no bad row.

## Cost

A reply's `center` now gets a note. An item outside a list takes 8 bytes until the end of its wrapper.

## Test

In `ExactImportTest`, new cases of `whatElseAWrapperHasIsNoBadRow`, and from `everyItemOutsideTheListsIsABadRow` to `manyNotesDoNotHideAListThatIsLeftOut`. All failed before. `itemsKeyedByTheirIdsAreReported` also shows what is open.
