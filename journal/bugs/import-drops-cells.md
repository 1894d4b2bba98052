# An import dropped cells and lists, and took west for east

## Found by

A second model testing the clients.

## How it showed

With exit code 0: `--rest-as-value` kept only the last of two columns named `name`, and none without a name. `Longitude (W)` put New York in
Kyrgyzstan. Items in `regions[].stations[]` were left out if the document had another list.

## Cause

The rest went into an object by name. Anything in brackets was taken for a unit. Lists were looked for inside objects, but not inside other lists.

## Fix

A column without a name of its own gets its number. A heading that says west or south stops the import: files have both 74 and -74 under it, so
negating would be a guess. Lists are looked for in the elements of other lists.

The first form of that looked into each element as it came. A model trying to break the fix showed that a bad first item with a list of past positions
then had those imported, and was not reported. Now elements are looked into only once their list has turned out to have no items itself.

## Cost

A file with such a heading needs it changed.

## Test

Three cases in `ExactImportTest`, from `theRestAsAValueKeepsColumnsOfOneNameAndOfNone` on, which failed before.
