# A load can take twice its timeout (open)

**Found by** a model recording every kind of call. Under overload, loads took up to 20 s with a timeout of 10.

**Cause.** The rows that the homes do not insert follow as a batch, whose timeout starts anew (`BulkLoad.writeRest`).

**No fix was tried.** The batch would have to inherit the deadline. An import of items that exist waits for its pace first, so that change needs measuring on imports.

**Test.** `BulkInsertScenarioTest.aLoadThatGoesOnAsOrdinaryWritesEndsWithinOneTimeout`, which is expected to fail.
