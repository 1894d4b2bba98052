# Home rows in 38 bytes

A copy may take 100 bytes beyond its id and value, home included. It took 147, of which a home row was 52 before any spare room.

## Where the bytes were

A heap histogram of one server with 3 million items, after a full collection and 45 s after the load. The ground's layout
changed between the two as well ([columns](columns.md)).

| | f69473f | 709ad98 |
|---|---|---|
| Byte arrays, MB | 767 | 656 |
| Arrays of longs and ints, MB | 93 | 18 |
| Home pages and their directories, MB | 298,000 objects, 11 | under 1 |
| Heap for each copy, bytes | 297 | 226 |
| Beyond the id and value (143) | 154 | **83** |

A home row was its key (8), two lengths (6), layer and id (about 21), cell and version (16), in a page of 1 KB that grew by
an eighth. A receipt lay inside its row, so each write made the row 25 bytes longer and each expiry shorter again. By that
rule a filling page was reallocated on every second insert, and lived long enough to be copied by the collector.

## What a row is now

| Part | Bytes | How |
|---|---|---|
| Key | 0 | It is the name's hash. Only a split, a new index or a listing needs it, and computes it. |
| Layer and length | 2 | A home gives codes to its first 63 layers. Rows of any others spell theirs out. |
| Id | about 12 | Compared in full, so no answer rests on a hash. |
| Cell and version | 16 | Changed in place. |
| Index | 4.7 to 6.8 | An address and 16 bits of the key in each slot. |
| Slabs' headers and ends, pages | about 2 | Rows are appended to arrays of 1 KB, so growth copies nothing. |

Receipts take 29 bytes each in arrays beside the rows, which a sweep compacts in place. A move allocates nothing that
outlives it, once those arrays fit the rate of writes. `HomeTableTest` holds the table under 41 bytes an item for ids of 13.

## Not built

These were ruled out on paper.

- **No name, only a wide hash.** It saves the 12 bytes, but two names could then be taken for one, and a home must list
  names for an export.
- **One index for a whole home.** Growing it would hash 400,000 names in one task, some 10 ms. A page has about 1,000.
- **Fixed pages that never grow.** Hashes are even, so all pages split at about the same time, and the table would swing between half
  empty and full.
- **A log of receipts in order of time.** It needs no sweep, but a link of 4 bytes in every row, and an item that many
  clients write would append all its receipts again on each write.

## What it costs

Finding a row's receipts scans its page's list, which is short except just after a bulk load, when it has up to 1,000
entries. We feared that this would slow a second import of the same file; that ran faster than the first (118,000 a second
against 98,000, on five cores). A search is a chain of dependent cache misses, 4% of a server's thread in an import.
Touching each write's slot before a batch is applied took that to 2%.
