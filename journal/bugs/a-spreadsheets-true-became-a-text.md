# A spreadsheet's `TRUE` became a text

**Found by** a model that imported files as people save them.

**How it showed.** `--field-column free` exited with 0 and no note, and `free=true` then found one of three rows. The others had `TRUE`, as Excel and R write it, and `True`, as pandas does.

**Cause.** Cells were read as the values of a filter are, in which only `true` is a boolean. The manual said so, but a file changed its meaning when a spreadsheet saved it.

**Fix.** A table's cell in either spelling is a boolean too. JSON keeps its own types.

**Cost.** A program that searched for the text `"TRUE"` must change, as the changelog says. So must one with a column of names in which `True` is one.

**Test.** `FieldColumnsTest.otherCellsAreReadAsWhatTheySpell`.
