# A `crs` inside a geometry was ignored

## Found by

A model testing backups, imports and exports.

## How it showed

PostGIS writes the `crs` inside each geometry. Degrees of ED50 were saved as WGS 84, about 100 m off, with exit code 0.

## Cause

Only a collection or a feature was asked for its `crs`, and only if that was an object.

## Fix

A geometry's `crs` stops the import as a collection's does, and so does a collection's that is plain text. In a table's cell it makes a bad row, as
`SRID=3857` does. A text named `crs` in an ordinary item is still just a column, since British railway stations have one.

## Cost

None.

## Test

`ExactImportTest.anotherDatumStopsTheImportWhereverItIsNamed` and `aCellWithAnotherDatumIsABadRow`, which failed before.
