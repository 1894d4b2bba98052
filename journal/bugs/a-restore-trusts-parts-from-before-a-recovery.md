# A restore said "complete" after a recovery had lost items that expire

**Found by** a model testing the operator's tools, from reading the code.

**How it showed.** Half of a backup was restored, three of six servers were lost, and `recover` ran. The rerun loaded only the other half, and exited 0 with 19,088 of 20,000 items.

**Cause.** The ledger's own home had survived, so its parts counted as done. The last check counts only items that never expire.

**Fix.** The ledger records the cluster's last recovery. A run that finds a later one forgets which parts are done, and one that meets it on the way exits 4.

**Cost.** All parts are loaded again after a recovery. Items that are there are left alone.

**Test.** `BackupCommandsTest.partsThatWereDoneBeforeARecoveryAreLoadedAgain`.
