# Other datums passed for WGS 84

## Found by

Two models, one testing other people's files and one using the system as a platform would.

## How it showed

GeoParquet in NAD27 loaded, 100 m off, if PROJ had named its system "unknown". Shapes, searches, routes and fences ignored a GeoJSON's `crs` altogether.

## Cause

PROJJSON was judged by its name, with the pattern for a table's cell, to which "unknown" means empty. That pattern also took any text with `TOWGS84` for WGS 84. The gateway skipped every member that it did not need.

## Fix

`CoordinateSystems` is the one judge, and accepts only what is known to be WGS 84: by the datum, the prime meridian and the axes where they are given. Heights do not count, nor does a geometry that is not read.

GeoParquet's `"crs": null` loads with a note. It says no more than a CSV does, and GeoPandas writes it for every frame whose system was never set.

## Cost

`+proj=longlat +ellps=WGS84`, which names no datum, needs `--assume-wgs84`.

## Test

`CoordinateSystemsTest`, `GeoJsonTest.anotherSystemIsRefusedAtAnyDepth` and `ParquetFilesTest.onlyTheSystemOfTheGeometryThatIsReadCounts`.
