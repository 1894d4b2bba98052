# Columns named x and y won over GeoParquet's geometry

## Found by

A model testing other people's files.

## How it showed

Items in Berlin were stored at 7 N, 3 E, the numbers of their squares on a grid, with exit code 0. The other way round, a row with `lat` and `lon` was refused if its geometry was null.

## Cause

Each row became a line of JSON, in which only an object or a null counted as a geometry. Well-known binary is a text there, so the file's declaration was lost.

## Fix

The reader hands the declared column to `Columns`, as a feature does. Where it is null, a latitude and a longitude stand in, with a note; `x` and `y` do not. In a table, which declares nothing, a geometry outranks `x` and `y` but not `lat` and `lon`.

We weighed making a row bad whose point differs from its `lat` and `lon`. Dumps from PostGIS often have both, with the point in another system, so that stays a note.

## Cost

Files that relied on the columns need `--lat-column` and `--lon-column`.

## Test

`ParquetFilesTest.theDeclaredGeometryIsThePosition`, and `WholeGeometryTest.aGeometryOutranksXAndY` and `aNullGeometryLeavesTheCoordinates`.
