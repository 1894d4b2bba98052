# Packing notes, and spacing rounds of replication

## The problem

The first profile of writes (three servers on five cores, 15,000 a second) cost 223 µs a write, against a target of 60.
Hash lookups, those of notes among them, were the largest Java item at 5.5%, the collector took 12%, and sends, receives, waits
and the log's thread took about 27%.

## Notes

| Option | Cost of a move | |
|---|---|---|
| An object and a row for each note, with a hash index by key | A lookup in each step, a row written and later deleted, and objects that live 30 s | Built first; it is in the `baseline` tag. |
| Packed pages in the order made, with no index, each stored as one row | An append | Shipped (ab65cbc). |

No index is needed because only a note at least as new as the asker's version matters, and versions follow time, so the
search ends within the last page or two. A late step pays with a longer scan.

The first draft kept forgotten notes in a partly expired page, and sorted a merged range's pages on disk when it loaded
them. Both would have made replicas differ by when they happened to load, so forgetting now rewrites that page. A merged
range [leaves its pages as they are](write-path.md#merges).

## Rounds

A round costs a sync and a system call for each peer, however little it carries. A busy server now spaces its rounds, with
16 in hand so that an idle one delays nothing. Peak mix at 25,000 a second, one run each:

| | Server µs an operation | Query p99, ms | Write p50 / p99, ms |
|---|---|---|---|
| Neither change | 117 | 3.8 | 3.6 / 30 |
| Both, with rounds 1 ms apart | 109, a fifth of it still the compiler | 3.9 | 9.5 / 63 |

We expected 1 ms to add about 4 ms to a write; it added 6. The default became 500 µs, a compromise that was not measured
against its neighbours; it now follows the round trip ([packets.md](packets.md)). The second run also had a faster index and a shorter warm-up, so the gain of neither change is
known alone.
