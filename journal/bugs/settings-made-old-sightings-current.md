# Settings made old sightings current

**Found by** a model testing durability, on real processes.

**What happened.** With `checkpoint.ms=30000`, two peers that had died 20 s before a disk was copied confirmed the copy, and 1,000 writes were lost.

**Cause.** A sighting could lag by all of `checkpoint.ms`, since an idle disk once saved it only with a checkpoint. The same mistake was in the beat, which was ten of the server's ticks: the simulator lost writes with `raft.tick-ms=1000`.

**Fix.** A sighting may lag by two beats, and a server logs its new sightings once a beat, even if it has no beat of its own to log. The detector ticks at least every 100 ms, whatever the server's tick is.

**Cost.** With a long tick, a server still syncs and greets its peers once a second.

**Test.** `HiddenWritesScenarioTest.noSettingMakesAnOldSightingCurrent`.
