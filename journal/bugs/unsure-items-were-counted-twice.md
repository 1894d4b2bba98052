# Past 10,000 names, unsure items were counted twice

**Found by** a model testing the operator's tools, on real processes.

**How it showed.** `recover` counted 35,812 unsure items for a file of 22,911 rows.

**Cause.** The lending and the comparison may both list an item, and only the first 10,000 names were kept to tell a repeat by. For the same reason the file could get a row twice.

**Fix.** A run keeps the names of all its unsure items, and still prints only the first.

**What is left.** The servers save 256 KiB of names for an interrupted run, so its successor may count the others again. The manual says so.

**Cost.** Memory in the command for each unsure item.

**Test.** `DamageListsTest.anUnsureItemCountsOnceHoweverManyThereAre`.
