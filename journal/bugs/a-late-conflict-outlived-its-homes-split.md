# A server halted when a home split while a conflict's answer waited

**Found by** `meander check`, in a run of CI.

**How it showed.** Nine milliseconds after a home split, its leader halted with an `ArrayIndexOutOfBoundsException` in `HomeTable.get`. The stack led from `PairGate.review` through `ItemWrite.finish` to the next write of that name.

**Cause.** [The fix for a refused write that took effect](a-refused-write-took-effect.md) made a conflict's answer wait at the gate. Every other wait of a write looks afterwards whether its home is still the same. This one did not, and began the next queued write of a name that the split had taken away.

**Fix.** It gives the answer, and ends the old leadership if the home has changed. The queued writes then go to their new home.

**Cost.** None.

**Test.** `LateConflictScenarioTest`, whose five cases all halt with the same stack without the fix. The gate must open between the split and the next tick or request, and the home needs thousands of rows: a table of one page has a slot for any name. An earlier scenario with twelve names passed either way.

**Twins.** None was found by reading. The other waits of a write or an insert are for the clocks, a row, the ground's check, the log and a step, and each looks at `isCurrent` afterwards.
