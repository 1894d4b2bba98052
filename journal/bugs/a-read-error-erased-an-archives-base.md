# One failed `stat` made an archive delete a sound base

**Found by** a model testing what the code assumes of its libraries.

**How it showed.** An archive was restarted, and one `stat` of a base's folder failed with EIO. It logged that the base was cut short, deleted it, and read a new one. The time before a wrong drop could no longer be restored.

**Cause.** `Files.isDirectory` says no for any error. `Series.starts` then reported no files, and the catalog gave the base up, which deleted it.

**Fix.** The folder is listed, and only `NoSuchFileException` means none. And a base that is given up is no longer deleted: see [the missing changes](an-archive-without-changes-deleted-its-bases.md).

Every other test of a file's presence was read. The storage layer already had `Presence.exists`, which throws when it cannot tell. These now use it too:

| Where | What a wrong no did |
|---|---|
| A server's `joined` file | With `--init`, an emptied folder founded a second cluster. |
| `--cursor-file` | The feed began at the present, skipped changes, and overwrote the cursor. |
| `cluster.json` | A local cluster's list of servers was begun anew. |
| A backup's folder and parts | A plan was written over another, or a sound part was read again. |
| An export's file | A link, a pipe or a file's mode was replaced. |
| An archive's folder and definitions | It passed for a plain backup, or for one without definitions. |

The rest lead only to an error, to a cache being rebuilt, or to a boot being counted as new, which is the safe side.

**Cost.** None.

**Test.** `ArchiveFilesTest.aFolderThatCannotBeReadIsNotTakenForLost`, `UnreadableFilesTest`, `ServerCommandTest.aFolderThatCannotSayWhetherItHasJoinedFoundsNoCluster` and `FollowCommandTest.aCursorThatCannotBeReadIsNotTakenForNone`. A link that points to itself gives the error.
