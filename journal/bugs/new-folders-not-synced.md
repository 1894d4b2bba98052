# New folders were not synced into their parents

**Found by** a model testing losses of power, in a model of a file system that may drop any unsynced change to a folder.

**How it showed.** A backup that had succeeded was gone with its folder. Servers that had made two levels of `--dir` came back empty, and founded a new cluster.

**Cause.** `Files.createDirectories` syncs nothing. A server synced one level above its folder, and a backup and a local cluster none. The rename of `cluster.json` was not synced either.

**Fix.** `Durable.createDirectories` syncs every level into its parent, also those that were there, since their maker may have been killed before its sync. It ignores a failure
only above the levels that it made. `cluster.json` is written by `Durable.replace`.

**Cost.** One sync for each level of the path, at each start and each backup.

**Test.** `PowerLossTest.foldersThatWereMadeAboveTheDataAreDurable`, and `SyncedFilesTest`, which records the syncs of the commands.
