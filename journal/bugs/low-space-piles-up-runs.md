# A nearly full follower stopped merging its runs, and halted for lack of file descriptors

**Found by** a model testing faults of disks.

**How it showed.** With 24 MiB free and a limit of 512 open files, a follower halted at 420 runs of a few KiB each.

**Cause.** No merge began below half of the reserve, whatever its size, while checkpoints went on adding runs.

**Fix.** A merge of a level also begins if it would take at most half of the space that is free. A sweep still waits, since it frees its space only later.

**Cost.** Such a merge uses part of the reserve while it runs.

**Test.** `FullDiskTest.smallRunsAreMergedFarBelowTheReserve`.
