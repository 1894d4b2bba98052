# A hole in a polygon of ArcGIS was filled at the antimeridian

## Found by

A model trying to break the changes to the readers of files.

## How it showed

A ring from 170 E to 170 W and a hole at 175 E were stored as two parts, so the hole was inside.

## Cause

Rings are sorted on a flat map, where that edge goes the long way. The stored shape takes it the short way.

## Fix

Several rings of which one has such an edge make a bad row. To ArcGIS the edge goes the long way too, so sorting them on the globe would be a guess.

## Cost

None.

## Test

`WholeGeometryTest.aHoleOfArcGisIsNotFilledAtTheAntimeridian`.
