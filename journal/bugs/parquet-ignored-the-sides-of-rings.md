# GeoParquet was written and read without the sides of its rings

## Found by

The model that declared the edges of exports spherical. Another, mending that, found the import's half.

## How it showed

A reader on a sphere had nothing by which to tell an exported shape of over half the globe from the rest of the globe. An import stored the small side of a clockwise ring, though the file declared that it meant the large one.

## Cause

Meander takes the side that a flat map shows, whichever way a ring runs. GeoParquet has `orientation` for this, which was neither written nor read.

## Fix

An export with such a large ring declares `counterclockwise`, turns all its rings to match, and keeps those that it turned in `geometry as given`. Doing so in every export would store each clockwise shape twice, and shapefiles have only those.

At first a ring's direction was the sign of its area. Random rings showed that rounding changes that sign for slivers and near a pole, which would have exported a speck as the whole globe. Small rings now go by S2's turning angle. Rings with parts a few nanometres wide, whose vertices count as one, can still be misjudged.

In a file that declares spherical edges and that orientation, a polygon whose other side would be stored is a bad row. We do not invert it, since a careless writer is the likelier cause.

## Cost

Rings that run along the antimeridian or a pole are still written as a flat map has them, which a strict reader on a sphere may refuse.

## Test

`ExportAsColumnsTest.parquetSaysWhichSideIsInsideWhereThatIsTheLargerOne`, `ParquetFilesTest.aRingThatIsDeclaredToMeanItsOutsideIsNotStoredAsItsInside` and `WindingTest`.
