# `recover` missed a bad block in a range that a copy's log absorbs

**Found by** a model testing the operator's tools, from reading.

**How it showed.** In the simulator, the best copy had a merge only in its log, and a bad block in the right half. The plan called it sound, and the other copy lent nothing.

**Cause.** The survey read only the keys of the copy's own record.

**Fix.** It reads the absorbed ranges too.

**Cost.** One more read of each such range.

**Test.** `SoundCopyScenarioTest.aBadBlockCountsInARangeThatTheLogAbsorbs`.
