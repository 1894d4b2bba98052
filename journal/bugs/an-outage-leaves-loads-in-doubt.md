# One range without a majority left every write of a load in doubt

**Found by** a model testing outages, on real processes.

**How it showed.** With two of nine servers dead, all 600 writes of two loads ended as `outcome_unknown`, also those that needed only sound ranges. A batch refused the others and saved those.

**Cause.** A home refuses a whole insert if one of its ground ranges is out. The client tried again until its timeout, and then failed the call, in which other inserts had been sent.

**Fix.** An insert that is refused as `unavailable`, or whose home is known to be out, goes as ordinary writes unless it is in doubt. Each of those needs only its own ranges.

**What is left.** An insert that is itself in doubt at the timeout still fails the whole call as `outcome_unknown`.

**Test.** `BulkInsertScenarioTest.aRangeWithoutAMajorityCostsALoadOnlyItsOwnRows`.

**Cost.** A load that meets an outage is as slow as a batch.
