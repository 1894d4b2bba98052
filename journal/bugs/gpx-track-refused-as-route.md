# A converted GPX track was refused as a route

## Found by

A model testing other people's files.

## How it showed

`along` refused what `ogr2ogr` makes of a track.

## Cause

GDAL writes a `MultiLineString`, even of one line.

## Fix

Lines that follow on from each other are one route. Gaps are refused, since bridging them would search ground that is on no line.

## Cost

None.

## Test

`GeoJsonTest.aTrackWithoutGapsIsARoute`.
