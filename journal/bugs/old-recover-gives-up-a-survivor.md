# The `recover` of 0.3.0 gave up a running server of an upgraded cluster

**Found by** a model testing the operator's tools.

**How it showed.** Two servers were empty, with old copies in set-aside folders. The third had everything, and refused the old command. That took the refusal for silence, and had the empty ones give the third up.

**Cause.** An empty server has no cluster version, so it obeyed a command of any release.

**Fix.** An empty server refuses the fence of a command that has only cluster version 1 (`Reception`), which ends that run. Going by the version of its set-aside folders would miss copies from before the upgrade.
Refusing the survey too would have the old command take this server for dead, with its folders.

**Cost.** The command of 0.3.0 cannot recover with empty servers of 0.4.0, even at cluster version 1.

**Test.** `ReceptionTest`.
