# A server halted when a home split while a conflict's answer waited

**Found by** `meander check`, in a run of CI.

**How it showed.** Nine milliseconds after a home split, its leader halted with an `ArrayIndexOutOfBoundsException` in `HomeTable.get`. The stack led from `PairGate.review` through `ItemWrite.finish` to the next write of that name.

**Cause.** [The fix for a refused write that took effect](a-refused-write-took-effect.md) made a conflict's answer wait at the gate. Every other wait of a write looks afterwards whether its home is still the same. This one did not, and began the next queued write of a name that the split had taken away.

**Fix.** It gives the answer, and ends the old leadership if the home has changed. The queued writes then go to their new home.

**Cost.** None.

**Test.** None fails without the fix yet. A scenario on six servers, with three clients that conflict on twelve names through twelve splits, passed either way, also with one slow follower, and was not kept. The gate probably has to open in the very turn that applies the split, since any later request ends the old leadership first. 2,000 seeds had not met it either.
