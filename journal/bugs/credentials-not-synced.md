# Credentials were empty after a loss of power

**Found by** a model testing losses of power, on XFS on a loop device.

**How it showed.** The power failed within half a minute of `meander credentials`. All twelve files were empty, and no server started. The authority's key is kept nowhere, so they could not be made again.

**Cause.** The command synced no file and no folder.

**Fix.** Each file and folder is synced, with its name, before the command ends. That holds for `--replace` too.

**Cost.** Some thirty syncs.

**Test.** `SyncedFilesTest.credentials`.
