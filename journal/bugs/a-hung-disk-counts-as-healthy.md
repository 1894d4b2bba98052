# A server whose disk hung counted as healthy, so a rolling restart stopped all writes

**Found by** a model testing faults of disks.

**How it showed.** One of three servers had synced nothing for 40 s. `status --wait` passed and its `/readyz` said 200. Stopping the next server failed every put.

**Cause.** Its reports to the control range said nothing of that, and being heard from was all that it took to be up.

**Fix.** After 10 s it stops reporting and is not ready. The control range then has it as down, whatever release leads it: `status` lists it, counts it out of majorities, and repair replaces its replicas.

**Open.** With a second server down, writes are still refused as `overloaded` and not as `unavailable`, since a leader takes replies to heartbeats for a majority. Peers would have to
be told that it is the log that hangs: a server whose reads hang still makes a majority.

**Cost.** `status` says `down` and not why; the server's log and `/readyz` do.

**Test.** `HungDiskScenarioTest.aServerWhoseSyncsHangIsAProblemAndIsRepairedAround`. `withOneDiskHungAndAnotherServerDownWritesAreRefusedAsUnavailable` is expected to fail.
