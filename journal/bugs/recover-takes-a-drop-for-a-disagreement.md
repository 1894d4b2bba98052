# `recover` printed a plan for a sound cluster

**Found by** a model testing copies and disasters, in one of 33 runs beside drops and kills. That this was its cause is a guess, which the simulator bore out as possible.

**How it showed.** A run without options reported that homes and ground disagreed. Later runs found nothing.

**Cause.** An item counts if it differs alike in two reads. A drop that is held up between its cut and its erasure outlasts both.

**Fix.** Between the reads the homes say which layers they are dropping, and those do not count.

**Cost.** One call to each home, if the first read has found anything.

**Test.** `NarrowRecoveryScenarioTest.aDropThatIsHeldUpIsNoDisagreement`.
