# A refused restore blocked backups, and later loaded into a cluster in use

**Found by** a model testing backups and upgrades.

**How it showed.** `restore` was refused by an empty cluster that awaited `meander upgrade`. The cluster was then put to use. `backup` exited 4, as "only partly restored". The same `restore` now exited 0,
mixed 1,000 items into the live ones, and brought back one that had been deleted.

**Cause.** The command counted the items, gave its ledger a number, and only then closed the cluster. A numbered ledger was taken as proof that the cluster held nothing else. The refusal was one way to stop between the two steps.
A kill or an outage was another, and a put that fell between them needed no stop at all.

**Fix.** The count that decides is taken after the cluster is closed. Until then the ledger is a claim, which binds nobody: a backup passes over it, and a restore of any backup takes it up. If an item has come, the claim is withdrawn and dropped,
which opens the cluster. A ledger that 0.5.0 has numbered counts as a claim if the cluster is open.

Removing the ledger after a refusal would have mended the one script, and neither the kill nor the put. Dropping the claim at once, without marking it withdrawn, was wrong too: a share that stalled before its count
would see another share's items, and end a good restore. The mark is a conditional write, which that share loses.

**Cost.** One more count at the start. A client that races a restore into an empty cluster may find it closed for a moment, though the restore is then refused.

**Test.** In `BackupCommandsTest`: `aRestoreThatStoppedBeforeItBeganGivesTheNextNoRightToAClusterInUse`, `aClaimThatAKilledRestoreLeftKeepsNoOtherBackupOut` and `ofARestoreAndAPutThatRaceOnlyOneSucceeds`.
