# A decimal comma in `value` cast no doubt, and "decimal degrees" stopped an import

**Found by** models testing the operator's tools and public files.

**How it showed.** With the header `id;lat;lon;p;value`, the row `a;52.5;13.4;1.200;3,5` gave the field 1.2 without a note. A GBIF download stopped at a `verbatimCoordinateSystem` of "Grados decimales".

**Cause.** `TableNumbers` took evidence from every column but the value. `Crs` took any text but a name of WGS 84 in such a column for another system.

**Fix.** The value counts in a table with semicolons. It cannot count with commas or tabs, or an export with such a value and a `ttl_s` of `1.200` would be refused. Those two names of the unit pass.

**Cost.** Such a table needs `--decimal-mark`.

**Test.** `TableNumbersTest.aNumberThatTheTableLeavesInDoubtNeedsTheOption` and `GuessedPositionsTest.decimalDegreesAreNoOtherSystem`.
