# With more shares than parts, the last said that a complete restore was not

**Found by** a model testing the operator's tools.

**How it showed.** A backup of 16 parts was restored in 17 shares, in turn. The 17th said `"complete": false`.

**Cause.** A share without a part returned at once, and called all parts left.

**Fix.** Such a share gets an empty part, which it marks in the ledger like any other. So the restore ends with the last share.

Asking the cluster afterwards could not work: a restore that is complete leaves no record, and looks like any cluster with items.

**Cost.** The cluster stays closed until those shares have run too.

**Test.** `BackupCommandsTest.withMoreSharesThanPartsTheLastCompletesTheRestore`.
