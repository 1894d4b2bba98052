# A command that was waiting reached another copy of its local cluster

**Found by** the model that fixed [its twin](copied-local-cluster-acts-on-original.md), and recorded this as left over.

**How it showed.** `import - --cluster scratch` waited for its input. `scratch` was stopped, and the folder that it had been copied from was started. The import replaced an item there. A first try with `drop` on a stopped cluster showed nothing, since that fails at once.

**Cause.** Copies have the same addresses and the same id. The command looked once, at its start, for a copy that runs.

**Fix.** It looks again whenever it has connected to a server, before it sends anything. A copy that has accepted the connection is running by then, or the connection is dead.

Looking at intervals would have left a window. A lock that keeps a copy from starting would let a forgotten `watch` block it.

**Cost.** A command with `--cluster` reads `cluster.json` and one command line for each connection.

**Test.** `CopiedClusterTest.aCommandThatIsRunningWhenACopyStartsDoesNotReachThat`.
