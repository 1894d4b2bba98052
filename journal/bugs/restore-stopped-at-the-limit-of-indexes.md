# At the limit of indexes, a restore failed in its last step and stayed closed

## Found by

A model testing the operator's tools.

## How it showed

In a cluster with 256 indexes, `restore --layer tenant0 --into old` loaded every item and exited 2. Backups and grids of all layers then failed, and nothing said why.

## Cause

It first met its definitions after the load.

## Fix

It counts the indexes before it claims the cluster, and exits 4 if they do not fit. If others take the room meanwhile, the failure says how to resume. `--only-missing` closes nothing, so it leaves the indexes out with a note.

## Cost

One more call.

## Test

`BackupCommandsTest#aRestoreWhoseIndexesDoNotFitClosesNothing`.
