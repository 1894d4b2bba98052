# A geometry that held no ground made a row with coordinates bad

## Found by

A model trying to break the changes to the readers of files.

## How it showed

Rows with `lat` and `lon` that 0.7.0 had loaded were bad if their `geom` was `GEOMETRYCOLLECTION EMPTY`, or a GeoJSON point as Python prints it, with apostrophes.

## Cause

The rule that no geometry is dropped took both for geometries that it could not read.

## Fix

The first counts as an empty cell, and the second as a point, which coordinates outrank.

## Cost

None.

## Test

`WholeGeometryTest.whatHoldsNoGroundDoesNotSpoilTheCoordinates`.
