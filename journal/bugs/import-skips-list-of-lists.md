# An import left out the items in a list of lists

## Found by

A model testing the clients.

## How it showed

Of `{"depots":[ITEM],"routes":[[ITEM],[ITEM]]}`, one item of three was imported, with exit 0 and no word of the others.

## Cause

The search for lists inside a list looked into the elements that were objects, and skipped those that were arrays.

## Fix

Such an element is kept with the nested members, and is searched as they are.

The same tester suspected a twin, which a test confirmed: a list whose first 1,000 elements had no position was passed over, items and all. It is now read to its end, and
keeps only the lines of such elements, to report them if an item follows.

## Cost

A list without items is parsed rather than skipped, at 8 bytes for each element.

## Test

`ExactImportTest.listsOfItemsAreFoundAsElementsOfLists` and `aListWhoseFirstItemComesLateIsNotPassedOver`, which failed before.
