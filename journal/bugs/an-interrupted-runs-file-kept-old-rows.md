# The unsure file of an interrupted run kept rows of items that were put back

**Found by** the model that made `recover` take such rows out of its own file, as that fix's limit.

**How it showed.** A run wrote a lagging copy's row to its file, and was interrupted. The next run put a newer row of the item back. The old row stayed in the file, and an import would have set the item back.

**Cause.** Only the memory of the run that wrote a file knew its rows' versions. A run that stopped just after putting a row back also left no sign of which row that was, since it gets a new version.

**Fix.** Each line has its `version`, and a run prunes every listed file that is on its machine. The servers save the rows that are on their way back (`Losses.returning`) until the files are pruned.

**Cost.** `import` notes that it leaves `version` out. The files are read once for each round that puts items back. A file on another machine cannot be changed.

**Test.** `UnsureItemFileTest.theyAlsoLeaveTheFileOfAnInterruptedRunWhichTheOperatorHasEdited` and `DoubtfulRowsScenarioTest.anItemThatIsPutBackLeavesTheFile`.
