# A leader whose disk stopped answering reads kept its ranges, and their writes failed for good

**Found by** a model testing faults of disks.

**How it showed.** With data larger than `memory.mb`, reads of the runs hung on one of three servers while its syncs worked. Half of all puts failed from then on.

**Cause.** Only the log's syncs were timed. Applying waits for reads and for checkpoints without a limit.

**Fix.** `DiskWork` times those too, and `Syncs` takes the longest wait. Reads of a few blocks count as a sync does. Checkpoints and whole ranges get five times as long, and only the time
since the last one ended, since a sound disk may have a queue of them.

Handing over was not enough. Such a server still acknowledges entries, so it looks a fit successor, and a leader that cannot apply its first entry never got as far as handing over. It now
does, and the planner gives nothing to a server whose disk [hangs](a-hung-disk-counts-as-healthy.md). At first such a server also told its peers that it was stopping. That took
its leases, though it can still answer from memory, and `LeaseScenarioTest` failed.

**Cost.** Writes to its ranges wait for 2 s first. One read that takes that long moves all of a server's leads.

**Test.** `HungDiskScenarioTest.aLeaderWhoseReadsHangGivesUpItsRangesAndKeepsNoneThatItIsHanded`. None has checkpoints alone hang.
