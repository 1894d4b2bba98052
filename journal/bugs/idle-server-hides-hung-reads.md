# An idle server whose reads hung stayed ready and healthy

**Found by** a model testing the operator's tools.

**How it showed.** Reads of the runs hung on one server whose ranges were all in memory. After 50 s its `/readyz` still said 200 and `status` had no problem, though it could have sent no snapshot.

**Cause.** The server [timed the reads that it asked for](hung-reads-stall-writes.md), and it asked for none. The scrub's read hung inside the disk, where nothing timed it.

**Fix.** The disk numbers the scrub's reads, and `DiskWork` counts the ticks for which the same one is under way. That counts as a checkpoint's wait does. Each read is timed and not each step,
since the hundreds of reads in a step may take long on a busy disk that is sound.

**Cost.** A pass of the scrub begins at most every 30 s, so it can take 40 s to show.

**Test.** `HungDiskScenarioTest.anIdleServerWhoseReadsHangIsAProblemUntilTheyEnd`, which failed before, and `ScrubTest` for the real disk's part.
