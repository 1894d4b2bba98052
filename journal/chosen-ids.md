# Ids chosen to collide

An answer of several replies drops a row whose name it has seen. It remembered 77 bits of `IdHash`, which multiplied signed words. Since
a·b = (−a)·(−b), the ids `0A0A0A0A0A0A0A0A` and `ξϾϾϾξϾϾϾ` collided under one seed in sixteen, and an item was silently left out. The
odds that we had stated held for random ids only.

| Where a hash stands for a name | A collision costs | Now |
|---|---|---|
| `SeenNames` | an item | SipHash-2-4, 128 bits, a key for each query |
| `DistinctRows`' first look, `DistinctHits`, `Overlap`, the importer's sorter | time, which can be quadratic | NH, a universal hash, with a key for each process. Layers went by `String.hashCode`, and now go by this. |
| Hash maps of `ItemName` | time | The name is `Comparable`, so a crowded bin becomes a tree. |
| `Newcomers` | a range's count of items is too low until its rows are next loaded | unchanged |

Whole names would be exact, but a count of 200 million UUIDs would hold 10 GB. Guava's SipHash has 64 bits, which is too few: one answer of
200 million items in a thousand would lose one. The price of 128 bits, best of several rounds on a shared machine:

| Names | Before | After |
|---|---|---|
| 60,000 | 41 ns, 14.7 bytes | 46 ns, 27.9 bytes |
| 4.5 million | 93 ns, 13.0 bytes | 131 ns, 24.5 bytes |

An answer of one reply, the usual case, computes no SipHash. The table has since become [pooled pages](client-threads.md), of 20 to 40 bytes a name.

## The stored hash

FarmHash is part of the disk format, and has no key. A name of 32 bytes that shares a given hash takes 65,536 tries, under a millisecond.
Such names in one cell share a key, and a page could only end at a key, so 200 of them with values of 120 KB made a reply too large for ever.

Their home could have refused the ninth name of one hash. That would have bounded every such structure at once, but it would let one writer block
another's id, and would not help a folder that holds such a pile already. So a page may now end inside a key, at a name (`SharedKey`), and so may a home's
listing. Until such a key is read whole, notes that lead into it are sent too. The same test showed that a limit cut through one key by the shape of the
tree, which differs between replicas; it now cuts by layer and id.

Each page of such a key sorts all its names, and a home finds one by walking them all. That is slow for tens of thousands, and never wrong.
