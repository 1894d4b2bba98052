# A load can take twice its timeout

**Found by** a model recording every kind of call. Under overload, loads took up to 20 s with a timeout of 10.

**Cause.** The rows that the homes do not insert follow as a batch, whose timeout starts anew (`BulkLoad.writeRest`).

**Fix.** That batch inherits the load's deadline.

**Cost.** Rows of items that exist have less time after their wait for the import's pace, so under overload more of them are refused or in doubt. `import` repeats both. Its speed was not measured again.

**Test.** `BulkInsertScenarioTest.aLoadThatGoesOnAsOrdinaryWritesEndsWithinOneTimeout`, which was an expected failure.

**A lead that failed.** A model reviewing the fix asked whether the second half, begun past the deadline, can call a saved write refused. It cannot: an insert that may have taken effect ends with a receipt, or fails the whole call as `outcome_unknown`.
So only rows that no insert has stored reach the second half. `BulkInsertScenarioTest.aLoadWhoseTimeRunsOutCallsNoSavedWriteRefused` shows it.
