# A table's cells changed their type without a word

**Found by** a model that imported ordinary files.

**How it showed.** In a table with decimal commas, `192.168.100.200` became a number beside the text `192.168.1.20`, and `2,5e-05` became a text beside numbers. So did ` 80` and a typeset minus in any table.
A column `ttl_s (hours)` was read as seconds. While mending these we found one more: a cell with too many digits for a number stayed a text, but had lost its spaces, or had a point for its comma.

**Cause.** Each cell was judged by itself, by a pattern with fewer forms than that for decimal points. A note came only for cells that matched one of the two patterns, so each form that nobody foresaw was silent.

**Fix.** Three rules, of which the last needs no foresight:

1. A column that has a code such as `1.2.3` or `1,2,3` keeps its other cells with that separator as texts. A code that comes too late for that stops the import.
2. A text is always the cell as written.
3. A note names every column with cells of several types, and every one from which thousands were taken out. `--text-column` settles it.

| Option | Verdict |
|---|---|
| One type for each column, as data frames have | One `n/a` would turn all numbers into texts, and a stream cannot look ahead. |
| Stop at any column of several types | Postcodes and `n/a` are too common, and files that imported before would fail. |
| Any code makes all of its column texts | A spreadsheet turns a stray `1.5` into `01.05.2024`, and the decimal commas around it are still numbers. |

A column of nothing but `612 345 678` cannot be told from amounts. It becomes numbers, with the note.

**Cost.** A dry run of a million rows with four fields, in seconds of processor time, side by side with 0.6.0 on a crowded machine. The first version judged each earlier reading again for every row.

| Version | Decimal points | Decimal commas |
|---|---|---|
| First, against 0.6.0 | 11.6 and 11.8, against 11.1 and 12.6 | 16.2 and 17.8, against 11.6 and 13.8 |
| Judging again only on new evidence, and no pattern for cells without separators | 10.0 to 12.2, against 11.7 to 12.7 | 12.9 to 14.9, against 15.3 to 17.1 |

**Test.** `TableNumbersTest`.
