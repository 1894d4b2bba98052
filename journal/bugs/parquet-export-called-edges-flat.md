# A GeoParquet export declared its edges flat

## Found by

A model testing other people's files.

## How it showed

By the file, a zone from 179 E to 179 W held Africa's longitudes. GeoPandas and `containing` differed at 676 of 1,500 points.

## Cause

The metadata had no `edges`, which means straight lines on the flat map.

## Fix

A file with shapes says `"edges": "spherical"`. That alone would misdescribe the shapes whose long edges follow a parallel, so those get their added vertices. An import must give back the vertices as given, so a further column keeps them, and is used only while the geometry beside it is unedited.

At first we declared no `orientation`, which [left large shapes in doubt](parquet-ignored-the-sides-of-rings.md).

## Cost

GeoPandas warns that it ignores spherical edges.

## Test

`ExportAsColumnsTest.parquetDeclaresTheEdgesOfItsShapes`.
