# `recover` threw away the last row of an item that had moved to lost ground

**Found by** a model reading the code.

**How it showed.** A bad block in the best copy let an older row show again. A sound copy said that the row had left its key, so it was left out, and went to no file. But its item had moved to ground with no copy.

**Cause.** That a row has left its key was taken for proof that it is obsolete.

**Fix.** Such a row is traced like a lagging copy's, and goes to the file of unsure items unless a delete or a later row is found.

**Cost.** The tracing of those rows.

**Test.** `DoubtfulRowsScenarioTest.aRowThatShowsThroughABadBlockGoesToTheFileIfItsItemMovedToLostGround`.
