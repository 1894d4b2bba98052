# `import` refused a TSV file that `export` had written

**Found by** a model that sent random texts through each format and back. 0.5.0 took the file: [the fix for thousands](import-reads-thousands-by-row-order.md) brought this in.

**How it showed.** One item had `896.840` seconds to live. Another's value held tabs, with `1,5` as its third part. The import exited with 2, and asked for the decimal mark.

**Cause.** The first rows are read twice: once to learn the mark, and once to be saved. The first reading split them as the search for the header does, which knows no columns. It took the value's quotes for text, and saw `1,5` under `ttl_s`.

**Fix.** Both readings split rows by the same function.

**Cost.** None.

**Test.** `TableNumbersTest.aNumberWithinAQuotedValueSaysNothingOfTheMark`.
