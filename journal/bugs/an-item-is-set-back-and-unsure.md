# An item was both set back and in the file of unsure items

**Found by** a model reading the code.

**How it showed.** The file had an older row than the one that was put back, so its import would have set the item back further.

**Cause.** A lagging copy's rows are saved before any range is founded. Kept rows are found only afterwards.

**Fix.** Once a row is back on the ground, the rows of its item that are no newer leave the file and the list. Holding the first write back instead would lose the row if no kept row turns up.

**What is left.** A run changes only its own file, and not that of an interrupted one.

**Cost.** The file is rewritten, and the command keeps a hash and a version for each of its rows.

**Test.** `DoubtfulRowsScenarioTest.anItemThatIsPutBackLeavesTheFile` and `UnsureItemFileTest.rowsThatAreNoNewerThanWhatWasPutBackLeaveTheFile`.
