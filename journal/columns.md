# The layout of a block: columns in one reused array

Headers and ids have since been [packed](packs.md), which also has later figures.

## The problem

Until f69473f a block held whole rows back to back, with each key and a rounded position repeated in columns. Three things were wrong:

- An answer without values cost a cache miss and a copy for each row. That was half of the servers' profile for 10,000 results.
- An item took 56 bytes beyond its id and value by layout, 81 after moves, and 164 during an import.
- Blocks that grew were allocated anew, and the collector copied and promoted each version. Spare room was the only defence, so
  memory and pauses pulled against each other.

## The choice

A block is one array: `values | spare room | cells | headers | ids`. A reply has the same order, headers, then ids, then values, so a run
of hits is three bulk copies, or two without values, and one subtraction a row that turns offsets into lengths. The stored row is unchanged.

- **No rounded positions.** Scans read the exact doubles from the headers. That is 28 cache lines a block in place of 12, but a hit
  then needs no further miss for its header.
- **No hashes.** A key's hash matters only when cells tie, so it is computed from the id then. The layout takes 36 bytes an item.
- **Arrays are reused.** They come in steps of 512 bytes, and one that a block outgrows waits in its thread's `SpareArrays` for the next
  block of that size. It is already in the old generation, so the collector has nothing to copy. This replaced a mode in which growing
  ranges took full-size blocks and trimmed them later.

Set aside on paper, not built:

| Option | Why not |
|---|---|
| Blocks off the heap, or in large slabs | Splits share blocks, loads run on other threads, and ranges are dropped in many places. Each would need an exact release. |
| Values in an append-only log, found by reference | A miss a row for the usual search, which wants values; and dead values until compaction |
| Fixed pages of 8 KB | 15% to 30% empty, which is 25 to 70 bytes an item |
| A column for every field | Five copies for each short run on the rim |
| Cells computed too | 8 bytes less, for about six cell computations in every lookup |
| Copying from blocks straight into the socket's buffer | Encoding a large reply is 10% of the profile, checksum included, and the write into that buffer would remain. It needs a way round Protocol Buffers. |

## Figures

`IndexBenchmark 130` (the command is in [scan-blocks.md](scan-blocks.md)), with the servers' inlining flags. Both layouts ran at the same
time on a 32-vCPU AMD EPYC virtual machine with a load average of 22 from other work. Microseconds, best pass; runs differ by 10% to 20%.

| | Rows (f69473f) | Columns |
|---|---|---|
| 10 / 100 / 1,000 / 10,000 results, without values | 3.1 / 7.3 / 37 / 295 | 3.2 / 4.9 / 13 / 77 |
| The same with values | 3.5 / 5.9 / 25 / 189 | 3.5 / 7.4 / 30 / 226 |
| Nearest 20 / 50 with values | 8.1 / 14.2 | 8.7 / 15.4 |
| Nearest 20 on a pile of 200,000 / off it, warm | 4.9 / 5.0 | 5.8 / 5.6 |
| Move | 2.2 | 2.3 |
| Insert in random order, mean, without the collector's time | 1.4 | 2.2 |
| Bytes allocated for it, of which 186 stay | 400 | 289 |
| Bytes an item beyond id and value: loaded / inserted / after moves | 59 / 164 until trimmed / 81 | 44 / 44 / 49 |

So the index alone pays for the layout: up to a quarter on searches with values, and half on inserts. A whole server does not. Three
servers on three cores, 2 million items, the peak mix at 12,000 a second, one run each of f30408a and its parent, with steps of 256:

| | Rows | Columns |
|---|---|---|
| Server CPU for an operation, µs | 168 | 157 |
| One server's profile samples in searches / index writes / the collector | 3,415 / 1,161 / 546 | 3,488 / 1,015 / 331 |
| Its young pauses in 28 s of the mix | 11, 176 ms in all | 3, 38 ms in all |
| Loading: items a second; its pauses in all, and the longest | 63,600; 4.2 s, 118 ms | 70,600; 3.3 s, 70 ms |

Against the peers, at 6b89623 on an otherwise idle machine, three runs of
`taskset -c 6-9 ./meander bench peers --cores 0-5 --items 1000000 --duration 1.2`. "Before" is one run at 6e5530e, and other parts of
the system changed in between too.

| Results | Server µs before | Now | Client µs before | Now | Best peer's over ours | Target |
|---|---|---|---|---|---|---|
| 10 | 10.8 | 8.3-9.3 | 14 | 11-13 | 1.6-1.8x | 2x |
| 100 | 17.3 | 13.2-14.2 | 15 | 13-15 | 7.6-8.2x | 8x |
| 1,000 | 72 | 47-51 | 63 | 39-40 | 15.5-16.5x | 20x |
| 10,000 | 682 | 429-470 | 930 | 465-553 | 17-19.5x | 30x |
| Nearest 20 | 20.2 | 16.5-19 | 18 | 15-18 | 19.5-25x | 15x |

With 2 million items, in one run on the busy machine, the nearest 20 cost 10.8 µs in 1 km, 11.2 in 40 km, 9.7 for a rare layer and 15.0
on a pile of 200,000.

## What limits it now

As it stood before [packs](packs.md). We expected the servers' cost to fall as the index's did, by four. It fell by a third. A large answer now costs what its 40 bytes an item
cost to move: a third of the profile is the kernel's send (half of that in zeroing new pages), a fifth is fetching the blocks from
memory, and a quarter is the two copies and the checksum. Only fewer bytes would change that, which means leaving out versions or packing
positions, at the client's expense. For ten results, a quarter is waiting for the tree's nodes and blocks, and about half is the request itself.

## What did not help

| Tried | Result |
|---|---|
| Fetching whole blocks just before their copy, or not ahead at all | Within the noise |
| Fetching 64 bytes, 1 KB or all of each run of values ahead, in place of 256 | Within the noise |
| Fetching fewer of a nearest search's sibling blocks | Within the noise |
| Touching every other cache line, and leaving the rest to the processor | 15% to 45% slower |
| Steps of 256 bytes (f30408a) | 40 / 42 / 45 bytes an item, but a block moved at two of three inserts: 9% of an import's loop |
| With those steps, 128 spare arrays of a size in place of 32 | 279 bytes allocated an insert against 373, for up to 68 MB held |
