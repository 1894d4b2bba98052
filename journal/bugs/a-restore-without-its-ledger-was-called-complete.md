# A restore that had lost its record was called complete

**Found by** a model that lost disks in the middle of restores.

**How it showed.** All three disks of the ground with `meander-restore/progress` were lost, and `recover` founded that ground empty. The cluster stayed closed, rightly. But `restore` said that an interrupted restore "is complete", with 11% of the items loaded.
An operator who believed it and opened the cluster would have served a ninth of the backup.

**Cause.** `Ledger.open` took items without a record for a cluster in use. It did not ask whether the cluster was open.

**Fix.** It asks. A closed cluster without a record may hold only a part, and the message says how to start again.

**Not taken.** Resuming. Nothing says which backup the items are of, so a run might mix two.

**Cost.** Such a restore starts from nothing.

**Test.** `BackupCommandsTest.norDoesOneWhoseLedgerIsLost`.
