# Building an index during an import of shapes halted every replica of a range

**Found by** a model testing shapes and indexes, with plain use.

**How it showed.** Two or three servers halted on one entry with "the key is absent", and often again after a restart.

**Cause.** During an import a range takes the steps of new items without reading their pages. A new shape's step is sent after its pieces, and gets a guard if its layer has got an index meanwhile. The test of the guard read the page, which `prepare` had not asked for.

**Fix.** `StepRows` names a step's keys, and is the one way in which guards, shapes and patches read a row. For an absent key it asks the `NewItemFilter`, which knows that the key is empty or holds this very step's row. Any other absent key fails a check.

Three other ways were weighed. Skipping the guard would have cold replicas store a row that warm ones refuse. "No row" alone gives a late guarded copy another result than a warm replica does. Treating a guarded step as no new item stores it without the filter's knowledge, so that an unguarded copy is counted twice.

A twin cost only time: each put of a piece read a page of items that it never used.

**Cost.** None. No format changes, and the folders that 0.7.0 left halted started with all 8,631 items.

**Test.** `NewItemFilterTest.aNewItemsGuardIsJudgedWithoutItsRowAsItWouldBeInMemory`.
