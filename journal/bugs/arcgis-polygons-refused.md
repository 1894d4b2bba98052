# Polygons in ArcGIS's JSON were refused for having no id

## Found by

A model testing other people's files.

## How it showed

Each feature was a bad row that advised `--id-column`, though that was given.

## Cause

Such a feature was known only by the `x` of its geometry.

## Fix

`rings` are read, and sorted into parts and holes by which lies in which, not by their direction. Lines, curves and null geometries are refused by name.

## Cost

None.

## Test

`WholeGeometryTest.theRingsOfArcGisAreSortedIntoPartsAndHoles`.
