# Two joined tables could swap the columns that hold no position

## Found by

A model trying to break [the fix for swapped coordinates](joined-tables-swap-coordinates.md).

## How it showed

A file had the header `id,lat,lon,price,age`, and further down `id,lat,lon,age,price`. The second was a bad row, and the items after it were saved with price and age swapped.

## Cause

The first fix compared only the columns of the id, position and other fields that an import looks for by name. The rest also go into values and fields.

## Fix

A second header must also give each other column the same name, but for case and outer spaces. Otherwise the import stops there.

## Cost

A file whose second header only rewords a column is now refused, with that line.

## Test

`ExactImportTest.soDoesOneThatOnlyChangesOtherColumns`.
