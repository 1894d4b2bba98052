# The vertices of GeoParquet's native polygons were taken for items

## Found by

A model testing other people's files.

## How it showed

Each vertex was a bad row without an id. With `--id-column 1` each became a point.

## Cause

The column's `encoding` was never read, so its lists of `{x, y}` reached the search for lists of items.

## Fix

`ParquetGeometries` makes GeoJSON of them. In a file that declares a geometry each row is an item, and no lists are searched for. A column of Parquet's own type `GEOMETRY` counts as declared.

## Cost

None.

## Test

`ParquetFilesTest.aNativePolygonIsAShape`.
