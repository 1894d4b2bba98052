# `recover` let a server join whose build was too old, and stopped when that did

**Found by** the simulator (seeds 3003496, 3005536, 7002352 and 7016616).

**How it showed.** A server stopped itself just after the fence, and `recover` ended with "it has restarted".

**Cause.** An empty server joins through the fence, which made no check of versions. It was given new ranges, and stopped at its first message from a peer. The twin: when only set-aside folders were left, the
cluster was founded again at the oldest version, whatever its data had been written under.

**Fix.** The fence names the cluster version, which the run takes from the servers and their folders. A server that lacks it stops before it joins. The run waits for it to return, as for any that has answered.

**Cost.** A field in the fence, from cluster version 2 on. An empty server of 0.3.0 does not know it, and still stops the run, which can be repeated without it.

**Test.** `RecoveryFaultsScenarioTest`: `anEmptyServerWithTooOldABuildStopsBeforeItIsCountedOn`, `aClusterThatIsLeftOnlyInSetAsideFoldersKeepsItsVersion`.
