# An import kept part of a geometry, or none of it

## Found by

Two models, one testing other people's files and one using the system as a platform would.

## How it showed

A cell with two polygons lost the second. Beside `lat` and `lon`, a collection or a curve was saved as a plain point. Both exited with 0, and bikes could be left in the zones.

## Cause

JTS stops at the end of the first geometry, and our test for more was `endsWith(")")`. Beside coordinates, whatever was no polygon counted as no outline. With two columns of geometries, neither was read.

## Fix

`WellKnown` asks the reader's stream what is left, for text and for binary. Beside coordinates a cell must be empty, a point or a polygon, and two polygons must be equal. A collection of one member counts as that.

We do not pick the polygons out of a mixed collection, since that drops something too. The message gives the command that does.

## Cost

Binary is parsed twice, which is little beside building the polygon. A table of lines with `lat` and `lon` needs `--position-column ''`.

## Test

`WholeGeometryTest`.
