# An export's row was refused as a row of totals

**Found by** a model testing the operator's tools.

**How it showed.** `Summit Cafe`, after two items at (0, 0), was left out of the import of a CSV export, with exit code 8.

**Cause.** A row was judged by its id and by the sums of the coordinates above it, in any table.

**Fix.** A row that has a layer, under an export's columns, is an item. Our first fix exempted any row with a layer, and a model that tested it got a real total in, with a count in that cell. A stricter pattern for the id would still have refused a petrol station named Total.

**Cost.** None.

**Test.** `GuessedPositionsTest.noRowOfAnExportIsOneOfTotals`.
