# The simulator took a right answer of `getAll` for stale

**Found by** the simulator, in seed 1172 on 0e97f76d.

**How it showed.** A get that was recorded as beginning and ending at 10.63 s gave a version that had been replaced at 10.26 s.

**Cause.** Its request had left at 9.89 s. The client was then paused inside the call, and the simulator noted the beginning of each get only after `getAll` had returned. So the fault was in the record. `searchAll` had the same order.

**Fix.** The beginning is noted before the call, as for every other read.

**Cost.** None.

**Test.** None of its own. That seed passes with this change alone.
