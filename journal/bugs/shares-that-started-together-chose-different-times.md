# Shares of a restore that started together refused each other

**Found by** a model testing the fixes of the archive, from an earlier tester's lead.

**How it showed.** Four shares were started within a second, without `--as-of`, from an archive that was running. Three exited with code 4, and advised dropping what the fourth had loaded.

**Cause.** A share takes the time of the restore that is under way. But a restore begins only once the archive has been read, and until then each share found another latest time.

**Fix.** A share that chose its own time, and is refused by a restore of another time, starts again with that one. Claiming the time before reading would leave a claim behind for every archive that turns out damaged.

**Cost.** Such a share reads the archive twice. `--as-of` avoids that.

**Test.** `ArchiveCommandsTest.ofSharesThatStartTogetherTheFirstToBeginChoosesTheTime`.
