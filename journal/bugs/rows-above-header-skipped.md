# Rows above the header were skipped as a title

## Found by

A model testing backups, imports and exports.

## How it showed

After `sort`, an export's header stood below its 40 bikes. The import saved 960 of 1,000 items, and exited 0. In a table without a header, the row
`1,2,3` was lost as well.

## Cause

Everything above the header was a title. And a row that equalled the header was a repeated header, also when the names were only the columns' numbers.

## Fix

The title ends at the first row with a position; from there each row is saved or reported. The finder proposed to keep only whole rows, but that would
still have dropped short rows and bad ones without a word. A row with a position is never a repeated header.

## Cost

A title that has numbers in both columns of the position is now read as a row.

## Test

`ExactImportTest.rowsAboveTheHeaderAreRows` and `aRowThatSpellsTheNumbersOfItsColumnsIsARow`, which failed before.
