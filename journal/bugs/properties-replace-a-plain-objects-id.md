# A plain object's id was replaced by one under `properties`

## Found by

A model testing the clients.

## How it showed

Three lines such as `{"id":"checkin-1","lat":52.52,"lon":13.4,"properties":{"id":"venue-7"}}` became two items, and the import exited 0.

## Cause

The reader lifted `properties` over an object's own members whether or not it was a GeoJSON feature.

## Fix

In a plain object, its own member stays, and the other becomes the column `properties.id`. Properties that clash with nothing still come to the top, since files that rely on that import rightly today.

## Cost

A file that relied on the replacement needs `--id-column properties.id`.

## Test

`ExactImportTest.onlyAFeaturesPropertiesTakeThePlaceOfItsOwnMembers`.
