# An import holds a list inside another list's element in memory

## Found by

One model testing the connectors suspected it from the code, and another showed it.

## How it showed

`{"results": [{"name": "x", "stations": [...]}]}`, of 300 MB, made `import` exit 137 with a heap of 256 MB. With `results` an object, it passed. Nothing is lost silently.

## Cause

An element may be an item whose position comes after a list of its own, so it is read to its end before that list is searched. Up to 1,000 such elements are held.

## Fix

This is open, for lack of time. Left to try: once a member is larger than any item can be, give up on its element, and read on from the buffered tokens into the file. The elements that are held must be searched first, since the last row of an id wins.

## Cost

None.

## Test

The expected failure `ExactImportTest.aListInsideAnElementIsNotHeldWhole`.
