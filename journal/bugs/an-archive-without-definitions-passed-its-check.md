# An archive without its definitions passed `--check`

**Found by** a model testing the archive.

**How it showed.** With `archive.definitions.json` missing, the check found no damage, and a restore was complete without indexes or protection.

**Cause.** A missing file was read as no definitions.

**Fix.** The file is written before the first frame, so from then on its absence is damage. It also names its cluster. A running archive writes it anew, and says so.

**Cost.** Such an archive cannot be restored until the file is back, as with one that is damaged.

**Test.** `ArchiveFilesTest.missingDefinitionsAreDamage`.
