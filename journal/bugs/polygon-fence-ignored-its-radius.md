# A polygon fence ignored its `radius_m`

## Found by

A model using the system as a platform would.

## How it showed

The fence was accepted, and items within that distance of the polygon gave no event.

## Cause

The property was read only for a Point.

## Fix

Such a fence is refused. Null, an empty text and 0 pass, since a layer that mixes points and polygons gives all of them the property.

## Cost

A polygon that was drawn from a circle, and kept its `radius_m`, must now lose it.

## Test

`GeoJsonTest.aPolygonFenceHasNoRadius`.
