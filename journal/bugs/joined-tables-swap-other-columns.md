# Two joined tables could swap the columns that hold no position

## Found by

A model trying to break [the fix for swapped coordinates](joined-tables-swap-coordinates.md).

## How it showed

A file had the header `id,lat,lon,price,age`, and further down `id,lat,lon,age,price`. The second was a bad row, and the items after it were saved with price and age swapped.
A model testing the connectors then found that columns named by options, such as `--lat-column stop_lat`, were swapped too, latitude and longitude among them.

## Cause

The first fix compared only the columns of the id, position and other fields that an import looks for by name. The rest also go into values and fields. And it knew a header only by the usual names.

## Fix

A row is also a header if it repeats the names of the position's columns. It must give each column the same name, but for case, outer spaces and the usual synonyms. Otherwise the import stops there.
Our first mend compared only the columns that hold no field, and so missed that of `--value-column`.
A model trying to break the second found five more headers that passed, such as `lon_lat` after `lat_lon`, and `(W)` after `(E)`. Names that differ in order or unit are no longer synonyms, and a header needs no id to be known.
It also found a regression: files joined from a spreadsheet, each with a byte-order mark, stopped at their second header.

## Cost

A file whose second header only rewords a column is now refused, with that line.

## Test

`ExactImportTest.soDoesOneThatOnlyChangesOtherColumns`, `soDoesOneThatChangesTheOrderOrUnitOfThePosition` and `soDoesOneWhoseColumnsAreNamedByOptions`.
