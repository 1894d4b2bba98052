# An import held a list inside another list's element in memory

## Found by

One model testing the connectors suspected it from the code, and another showed it.

## How it showed

`{"results": [{"name": "x", "stations": [...]}]}`, of 300 MB, made `import` exit 137 with a heap of 256 MB. With `results` an object, it passed. Nothing is lost silently.

## Cause

An element may be an item whose position comes after a list of its own, so it is read to its end before that list is searched. Up to 1,000 such elements are held.

## Fix

Every JSON value is read ahead by at most 20 MB. One that does not end by then is no item, and is streamed: first what was read ahead, then the rest of the file. See [the design](../import-refusals.md).

## Cost

An item may have about 200,000 JSON values.

## Test

`ExactImportTest.aListInsideAnElementIsNotHeldWhole`.
