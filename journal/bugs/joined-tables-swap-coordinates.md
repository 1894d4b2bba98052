# Two joined tables were saved with their coordinates swapped

## Found by

A model testing the clients, which left it as a lead.

## How it showed

Two CSV files were joined, one with `lat,lon` and one with `lon,lat`. The second header was reported as a bad row, and the rows under it were saved swapped. A column `Latitude (rad)` was taken for degrees.

## Cause

Only an exact repeat of the header was recognized. A unit in brackets was ignored unless it named a direction.

## Fix

Both stop the import. Reading on under the new header was not built: options that choose columns by number would then mean something else.

## Cost

Each row is tested once more for a position.

## Test

`ExactImportTest.aSecondHeaderInAnotherOrderStopsTheImport` and `radiansAreNotTakenForDegrees`.
