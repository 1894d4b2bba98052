# With slow checkpoints and writes going on, no export or backup got on

**Found by** a model reading the code behind backups.

**How it showed.** In the simulator, with checkpoints of 4 s on all three servers and ten writes a second, an export failed with "the server's disk is behind".

**Cause.** A range's first page waits for a checkpoint that holds all that its replica has applied, and is refused after 3 s so that the client can ask another. Each new attempt chose a newer index,
which no checkpoint reached in time, whatever the client's timeout. Each also queued a checkpoint of its own. And every page's read waited behind the checkpoint that was being written.

**Fix.** The refusal names the index, and the client asks for the same one next, as it does for later pages. Pages that wait share one checkpoint at a time, and are read from the last that is durable (`Disk.readDurable`).
Without that last part the simulated export passed and a real backup, with syncs of 1.3 s, still failed, so simulated reads now wait behind slow checkpoints too. Waiting longer at the server
would have kept the client at one slow disk beside two quick ones.

**Cost.** `Failure` has a new field, which old clients ignore; client and server both need this release. A page can still take two checkpoints' time, and the client's timeout must cover that.

**Test.** `ExportScenarioTest.itGetsOnBesideWritesThoughEveryCheckpointTakesSeconds`, which failed before.
