# An import ignored a column that said west

## Found by

A model trying to break the [mend of headings](import-dash-hides-sign.md).

## How it showed

Under a GPS logger's `LATITUDE,N/S,LONGITUDE,E/W`, `17.896196,W` was saved as east, with exit 0. So were `(DM)`, `(degmin)` and a chosen `lat_rad` taken for degrees, and `geometry (lat lon)` and `lat_lon (E N)` read in the other order.

That mend had also brought two faults. `(øW)`, with a garbled degree sign, passed as east. Excel's `(°N)` in Windows-1252 was refused as counting west or south.

## Cause

Only the brackets of a coordinate's own heading were checked, and not for the order that they give. A degree sign that had become a letter made one unknown word with the side, and an undecodable one was an unknown word beside it.

## Fix

`Sides` knows the usual names of such columns, and a row that says south or west of a positive number is bad. A remark that lists both coordinates in another order than the one that is read stops the import. A capital S or W is parted from any letter before it that is no capital.

A refused heading with an undecodable byte now names `--encoding`. The byte is not taken for a degree sign, since Windows-1252's dash is undecodable too.

Still open: a side in a column of another name, or of none. Going by the cells alone would take a wind's direction for a side. Not tried: going by the column's place.

## Cost

The Excel file, which 0.3.0 read, needs `--encoding`. A column `N/S` that means something else must be renamed, as must a sound `geometry (lat/lon)`.

## Test

In `ExactImportTest`, from `aHeadingInAnotherEncodingIsRefusedForThat` to `radiansAreRefusedOutsideBrackets`, and new cases of the tests of headings. They failed before, but for `soIsOneBesideAColumnWhoseNameIsNotKnown`, which shows what is open.
