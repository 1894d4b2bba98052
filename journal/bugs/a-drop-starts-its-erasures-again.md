# A dropped layer stays closed while its own home keeps changing its leader (open)

**Found by** the simulator, and on real processes by a model testing data beyond memory.

**How it shows.** With 401 cold ranges and that home's leader paused every 4.5 s, a layer of one item was closed for 50 s.

**Cause.** A new leader repeats all erasures, and a repeated one loads its whole range again.

**No fix was tried.** Either the own home logs how far the erasures have come, or a range answers a repeat from its list of erased drops. That list would have to hold for all its keys after a merge.

**Test.** `GroundLimitsTest.aRepeatedErasureDoesNotLoadTheRangeAgain`, which is expected to fail. It shows the cause, not the stall.
