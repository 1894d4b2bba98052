# Shares of two backups passed as one

## Found by

The documents stated it as a limit. A model testing backups showed it on real processes.

## How it showed

Monday's first share lies beside Tuesday's second. `restore` calls the backup whole and the restore complete, with 470 of Tuesday's 2,000 items missing and 496 at Monday's value.

## Cause

Each share drew its own id, and only their number and their cluster were compared.

## Fix

The machines of a backup need share no folder, and may only read the cluster, so nothing but the operator can tell them all the same thing. `backup --name` does that, and then decides alone.
Without a name, `Siblings` goes by the evidence that there is: each manifest records which shares were in its folder, and shares must leave no gap of 15 minutes. `restore --mixed-shares` overrides both.

Requiring a name would have broken every script that takes shares. So unnamed shares from separate folders still pass if two backups are less than 15 minutes apart.

## Cost

Unnamed shares that were taken far apart, those of 0.3.0 too, need `--mixed-shares`. The manifest has two more fields, and keeps its format.

## Test

`SiblingsTest`, `BackupCommandsTest.sharesOfTwoBackupsAreRefusedUnlessTheyAreWanted`.
