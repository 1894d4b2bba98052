# The `crs` of a collection inside a wrapper was ignored

## Found by

A model testing the clients.

## How it showed

`{"status":"ok","data":{"type":"FeatureCollection","crs":…}}` with the Tokyo datum was imported as WGS 84, with exit 0.

## Cause

The search for lists inside a wrapper did not look at `crs`. [An earlier fix](crs-in-geometry-ignored.md) had covered features and geometries, and missed this twin.

## Fix

That search stops the import at a foreign `crs`. One that is a text counts only beside a list of items, as it may be a station's code. The first fix stopped only after that list had been saved, which a model trying to break it showed. Before `features` or `items` it now stops at once.

## Cost

None.

## Test

Two cases of `ExactImportTest.anotherDatumStopsTheImportWhereverItIsNamed`.
