# An import left out the items in a list of lists

## Found by

A model testing the clients.

## How it showed

Of `{"depots":[ITEM],"routes":[[ITEM],[ITEM]]}`, one item of three was imported, with exit 0 and no word of the others.

## Cause

The search for lists inside a list looked into the elements that were objects, and skipped those that were arrays.

## Fix

Such an element is kept with the nested members, and is searched as they are.

## Cost

An array in a list without items is read twice.

## Test

`ExactImportTest.listsOfItemsAreFoundAsElementsOfLists`, which failed before.
