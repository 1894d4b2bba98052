# A NUL got a formula past the export's guard

## Found by

A model testing access and monitoring.

## How it showed

The value NUL `=6*7` was exported without an apostrophe, and LibreOffice showed 42.

## Cause

LibreOffice drops a NUL as it reads. The guard looked for formulas only behind apostrophes and white space.

## Fix

Text with a NUL anywhere is written as Base64. Adding NUL to the two patterns would have stopped the formula too, but a spreadsheet that saves the
file would still lose the character.

## Cost

Such text is unreadable in a spreadsheet. Older releases import it exactly.

## Test

`ExactImportTest.noCellHasANulWhichASpreadsheetWouldDrop`, which failed before.
