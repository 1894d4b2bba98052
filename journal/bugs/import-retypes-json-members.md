# `--rest-as-value` made texts of JSON numbers, booleans, nulls and objects

**Found by** a model that imported public files.

**How it showed.** `12` and `"12"` both became `"12"`, and `null` became `""`. All 1,707 values of a week of earthquakes differed from the file, with exit code 0.

**Cause.** The value was built from each column's text, as for a table.

**Fix.** Each member is written back as the JSON that it was, with its digits. That showed three more changes. A plain object with a `geometry` lost its own `type`, as if it were a feature.
`Infinity` made a value that was no JSON. And a feature's own member gave way to a property of its name without a note.

**Cost.** A program that read such values as texts gets their real types from the next import on.

**Test.** `KeptOrNamedTest`.
