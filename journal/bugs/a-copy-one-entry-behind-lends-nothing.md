# `recover` took out items that a sound copy had, one entry behind

**Found by** the simulator's seeds 20270114493 and 20270114160 at a7183b2d: `missing item`.

**How it showed.** The best copies of an item's home and ground had bad blocks. A sound copy of each lacked the last entry or two. An item that was saved long before went to the file of unsure items.

**Cause.** Without a home, a lender was trusted only if its log was the same as the best copy's.

**Fix.** It is enough that it has all that the best copy has applied (`Plan.lacksOnlyTail`). Any later delete is in that copy's log, which is applied to the lent rows too.

**Cost.** Two fields in a survey, from cluster version 4.

**What is left.** A copy that lacks any entry which the best one has applied is still not trusted, even if that entry changes no item. `DoubtfulRowsScenarioTest` has an expected failure, which is probably that case.

**Test.** `SoundCopyScenarioTest.aBadBlockCountsInARangeThatTheLogAbsorbs`.
