# An archive whose disk was full could not prune

**Found by** a model testing the archive.

**How it showed.** Started again with a shorter `--keep`, it exited with the same error each time, and deleted nothing.

**Cause.** It pruned only after it had appended a page.

**Fix.** It prunes first. Pruning needs room for a new catalog, so a reserve file is deleted before that, and made again before the next append.

**Cost.** 256 KiB in each share.

**Test.** `ArchiveScenarioTest.anArchiveWhoseDiskTakesNoChangesStillPrunes`.
