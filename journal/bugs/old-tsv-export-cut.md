# A quoted TSV cell was cut to its first line

## Found by

A model testing backups, imports and exports.

## How it showed

A value with a line break before its first tab, such as indented JSON, was exported by 0.2.0 and imported as `"{`. The other lines were reported as
bad rows, and the item's own line was not.

## Cause

A quote in TSV is taken for text if it encloses separators of what would be a good row. The test counted any tab in the cell, but asked only whether
the *first* line was a row, which it always is when the value is the last column.

## Fix

Only a tab on the cell's first line counts for that test. Later lines have their own test. One case stays ambiguous: a quoted value with a line that
is itself a whole row with a position. Exports since 0.3.0 write such a value as Base64.

## Cost

None.

## Test

`ExactImportTest.aQuotedTsvCellMayHaveTabsOnItsLaterLines`, which failed before.
