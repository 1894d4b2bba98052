# Fields that were exported as columns came back changed

## Found by

A model using the system as a platform would.

## How it showed

`+49 30 123456` came back with an apostrophe, the texts `123` and `true` as a number and a boolean, and an empty text not at all. Shapes with a field `geom` came back as points.

## Cause

The escapes were undone only in the layer, the id and the value. A table's cell has no type, and a field's name may mean something to the importer.

## Fix

- The escapes are undone in every field's cell.
- A text that its cell would give back as something else is repeated in `fields`. An apostrophe before `123` would also have done it, but analysts' programs would see that in every postcode.
- Beside an export's own columns, one that an option makes a field of means nothing else, even if it is named `geom`, `latitude` or `crs`. JSON is known for an export by its member `fields`, which is now written even as null.

The property test then found two more: a TSV row with a tab in one cell and a line break in another was cut wrongly, and a shape in JSON Lines lost a field `bbox`.

## Cost

Tables are a little larger where texts look like numbers.

## Test

`ExportAsColumnsTest.everyItemComesBack`, in every format.
