# The shares of a restore found no item of the layer, and were complete

**Found by** a model testing the archive.

**How it showed.** A misspelt layer, or a time after its drop, exited with 2 in one share and with 0 in two.

**Cause.** A share that read only its own parts could not know of the others, and assumed the best.

**Fix.** A share that finds none in its own parts looks in all. So each refuses before anything is written, also with `--only-missing`. Failing in the last share would have left a closed layer to clean up.

**Cost.** For a layer that is absent or tiny, an archive is read twice.

**Test.** `ArchiveFilesTest.everyShareOfARestoreKnowsWhetherTheLayerHasAnyItem`.
