# Some names of WGS 84 were refused, and some projections passed

## Found by

A model trying to break the changes to the readers of files. It tried the systems of PROJ's database, each as a code, a name, PROJJSON and three kinds of well-known text.

## How it showed

The realizations of WGS 84, such as EPSG:9057, were refused by their code. So were `WGS84 (assumed based on locality)`, and a point with `SRID=4979`, though not such a polygon. About 250 names such as `WGS 84 / TM 116 SE` passed.

## Cause

The codes were listed in three places, each in part. Projections were known by a few words, and "based on" was meant only for PROJ's `Unknown based on WGS 84 ellipsoid`.

## Fix

There is one list of codes, with the realizations. A name is foreign if it has the form that EPSG or Esri gives to projections.

The bare names of geocentric systems, and a few of IGNF's, still pass. Their numbers are mostly out of range.

## Cost

None.

## Test

`CoordinateSystemsTest` and `WholeGeometryTest.aPointMayNameAnyCodeOfWgs84`.
