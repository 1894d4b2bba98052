# `1.200` was 1.2 or 1200, by the order of the rows

**Found by** a model that imported public files.

**How it showed.** In a table with decimal commas whose first row had whole degrees, that row got 1.2 and the next 1200, with exit code 0.

**Cause.** The table was taken to have decimal points until some position had shown a comma. A time to live was always read with a point, so `3.600` expired a thousand times too early.

**Fix.** `TableNumbers` gives one answer for the whole table, for fields and times to live. It first looks through the start of the file. The import stops where a cell has two readings and the table shows both marks or neither, or where a later row changes the answer. `--decimal-mark` settles it.

Letting any `35,5` prove decimal commas was a wrong first idea: a column of bus lines has `1,2` too, and would have become 1.2. Outside the positions such a cell only casts doubt. A second pass over the file would not have worked for a pipe.

**Cost.** Some tables that loaded rightly by luck now need the option.

**Test.** `TableNumbersTest`.
