# A server whose disk hung counted as healthy, so a rolling restart stopped all writes

**Found by** a model testing faults of disks.

**How it showed.** One of three servers had synced nothing for 40 s. `status --wait` passed and its `/readyz` said 200. Stopping the next server failed every put.

**Cause.** Its reports to the control range said nothing of that, and being heard from was all that it took to be up.

**Fix.** After 10 s it stops reporting and is not ready. The control range then has it as down, whatever release leads it: `status` lists it, counts it out of majorities, and repair replaces its replicas.

With a second server down, writes were also refused as `overloaded` and not as `unavailable`, or left in doubt, since a leader took replies to heartbeats for a majority. A server whose log has not synced for 4 s
now says so in its batches, and a leader counts it out of the majority for writes. At first only the log counted, [not reads](hung-reads-count-for-a-majority.md). Judging by entries that stay uncommitted
would need no new field, but cannot tell a hung disk from an overload, which a batch must wait out. On real processes 3 of 3 puts were `overloaded` before, and all `unavailable` after.

**Cost.** `status` says `down` and not why; the server's log and `/readyz` do.

**Test.** `HungDiskScenarioTest.aServerWhoseSyncsHangIsAProblemAndIsRepairedAround` and `withOneDiskHungAndAnotherServerDownWritesAreRefusedAsUnavailable`.
