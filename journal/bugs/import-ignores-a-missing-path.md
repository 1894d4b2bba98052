# A path that no row had saved empty values, and items that never expired

**Found by** a model that imported public files.

**How it showed.** `--value-column tags.title --ttl-column tags.lifetime` exited 0 on a file that had neither, and replaced the values that were there.

**Cause.** A path was accepted once its first part named a column. Only `--field-column` checked that some row had the rest. The layer, the fields and the sides had the same gap.

**Fix.** That check, now `NamedColumns`, covers every option. Where only some rows lack a path, a note names the first.

**Cost.** None for a file. From a pipe, rows past the first 1,000 are saved before the import can know, and it then exits 2.

**Test.** `KeptOrNamedTest.aPathThatNoRowHasStopsTheImport`.
