# A table with spaces between its cells was refused for having no id

**Found by** a model that imported public files.

**How it showed.** The message quoted a data row as the header, and advised `--id-column`, which could not help.

**Cause.** When no separator gave a header, the row with the most cells was taken for one.

**Fix.** If only spaces would cut two numbers out of a row, the message says so. Reading such a table would be a guess, since a name may hold spaces and an empty cell leaves no trace.

**Cost.** None.

**Test.** `KeptOrNamedTest.spacesBetweenCellsAreNamedAsTheCause`.
