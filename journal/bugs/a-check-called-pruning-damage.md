# `archive --check` called pruning damage

**Found by** a model testing the archive.

**How it showed.** 12 of 39 checks of a running archive exited with 2, and named files that had rightly been deleted.

**Cause.** The check went by the catalog as it was at its start.

**Fix.** It reads the catalog again at its end, and reports only the files that this one needs. The writer commits before it deletes, so that is exact.

**Cost.** None.

**Test.** `ArchiveFilesTest.whatIsPrunedDuringACheckIsNoDamage`.
