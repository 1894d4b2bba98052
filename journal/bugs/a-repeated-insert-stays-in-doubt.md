# A load ended in doubt though its home answered

**Found by** a model testing loads while servers failed.

**How it showed.** A batch of `async().load` ended as `outcome_unknown`: "the items exist, or may have writes in doubt".

**Cause.** A home refuses an insert, unlogged, if one of its client's writes in doubt could undo it. It did so for a repeat too, and that refusal says nothing of the first try.

**Fix.** Such a repeat is logged with all its items skipped. It gets the first try's receipt, or leaves one that stops a late first try. The items then go as ordinary writes.

**Cost.** One entry for each such repeat.

**Test.** `BulkInsertScenarioTest.soDoesOneWhoseItemHasHadAnotherWriteInDoubt`, which was an expected failure.
