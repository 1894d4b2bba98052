# Fifteen million copies in 8 GB

## The problem

With the brief's 15 million copies, random ids and `-Xmx8g`, servers shed pages in calm, and their loops stood still for 0.2 to 1 s in `Pages.shed`.
A machine of 8 GB was much further off: its heap was half the machine and `memory.mb` half the heap, so 2 GB had to hold 4.

## The bytes of a copy

For a UUID and a value of 131 bytes. The parts are counted from the layout. The total of 232 is a heap histogram of a whole server under ZGC, with 15 million items just loaded.

| | Before | Now | Floor |
|---|---|---|---|
| Value | 131 | 131 | 131 |
| Id, on the ground | 36 | 16 | 16 |
| Position and version, as offsets in their block | 14 | 14 | 14 |
| Cell, and where the row ends | 12 | 12 | 1 |
| Spare room, blocks' objects, the tree | 8 | 8 | |
| Id, at home | 36 | 16 | 16 |
| Cell, version, layer and length, at home | 18 | 18 | 13 |
| The home's index and slabs | 8 | 7 | 3 |
| The disk's indexes, and the rest of the heap | 10 | 10 | |
| **In all** | 273 | **232** | 194 |

A block packs its UUIDs if all its ids end in one, and a home row does so by itself. Replies and stored rows keep the text, so no protocol changed.
Since the packed form is ours, each word holds two runs of eight digits in its bytes' halves, and unpacking needs no shuffle.

What it costs, by `IndexBenchmark 130` with `-Duuids=true`, in µs, best passes of two to five runs on a busy machine:

| | Text | Packed |
|---|---|---|
| Nearest 20 | 8.6, 8.8 | 8.0, 12.5 |
| 100 results with values | 8.7, 9.0 | 8.4, 11.2 |
| 10,000 with values | 261, 299 | 265, 347 |
| 10,000 without | 79 to 86, once 120 | 119 to 121, once 173 |
| Move | 3.0, 3.1 | 3.0, 3.1 |

So only answers without values pay for certain, 4 ns a row, where a bulk copy became a loop. We estimate that at under a tenth of a server's cost for such an answer, most of which is sending
its 540 KB. Six stores in place of ten changed nothing. Other ids are not affected.

Set aside on paper:

| Option | Saves | Why not |
|---|---|---|
| Two leading bytes of the cell, and the rest computed on a tie | 6 | Paging and piles read cells in loops, at a cell computation each |
| Versions at home as offsets | 3 | A row changes in place, so a far version would repack its page |
| Packed UUIDs in replies | The 4 ns, and 20 bytes on the wire | Two forms of every reply, and the client pays instead |
| An alphabet for each block, for any random id | 9 of a ULID's 26, twice | A table look-up for each character of every answer |

## The budget

| Change | Room for ranges on a machine of 8 GB |
|---|---|
| Before | 2.1 GB |
| The heap takes 75% of a machine of 6 GB or more | 3.1 |
| Ranges take four fifths of it, less 512 MiB | **4.4** |

Such a server needs 3.84 GB to load everything, and takes 3.46. It would begin to shed at 27% more. Its process peaked at 6.0 to 6.3 GB through an import.

The estimate for a range on the disk was its ids and values plus 40 bytes an item. That comes to 4.4 GB here, so a server would have judged that its data does not fit. It now
learns the bytes an item from the loads so far, for ground and homes apart. It is a sum and not a ratio: a ratio learnt from small items would reserve half of what a range of large ones needs.

## Slices

A shortage of one page sent the CLOCK hand round all ranges in one task. Its first round frees nothing and cuts every range in eight. Now a step is one cut, 512 pages, or
256 KB of a home, and a slice ends after 0.5 ms. It also ends after 32 steps, so that the simulator, whose tasks take no time, sees slices too. The hand keeps 1/128 free for the reads between them.

A home used to copy its kept rows into a new table. Sifting page by page would have left 4% of a home in empty pages, so each step joins an aligned group of pages into one.

The longest tasks, in ms of the loop's own CPU, from a probe around each task that is in no commit. One server with 4 or 6 million items, one run each, on a busy machine:

| | Before | Now | Change |
|---|---|---|---|
| Shedding the ground | 84; 164 with 150,000 layers | Not among the four longest, which were 11 to 18 | Slices. A large page of over 256 layers is evicted, not cut. |
| Shedding a home | 37 | Likewise | Slices |
| Sweeping receipts after an import | 23 | 7 | All homes share 3 ms of a tick |
| A home's first count of its layers | 60; the first in a process 93 | 8; the first **34** | By the layers' codes |
| Clearing a dropped layer from a home | 46; the first 107 | 12 to 18; the first two **27 to 67** | Packing the pages is left to the sweep |
| Splitting a range of 100,000 layers | 25 to 320 | Up to **33** | A tree that lies on one side is not cut |

The bold figures miss the goal of 20 ms. The first uses presumably run before the compiler has got to them. A clearing is one entry's effect, and a checkpoint must not see half
of it, so slicing it needs a second state of a home. That was not built. A round of ordinary writes may also take 20 ms and a little more, by design.

**A wrong guess.** We took the sweep at the end of a clearing for mere tidying. It also removed the receipts of removed rows, and without it a split read such a row's version as its
new address. 150 seeds with `memory.mb=1` passed, and two other seeds crashed.

## What grows with the data

Three servers at 950 operations a second each, with values of 24 bytes, on G1 and a busy machine. One server's CPU, in ms a second, over 20 s that began 70 s after a start:

| | 1.5 million items, 28 replicas | 15 million, 278 |
|---|---|---|
| Merges of runs | 7 | 146 |
| The collector | 4 | 31 |
| The loop | 387 | 377 |
| Of that, ticks; of those, sweeps of receipts | 11; 1 | 30; 5 |
| Query thread | 126 | 131 |
| Log; checkpoints | 161; 11 | 127; 15 |

We expected the 280 replicas to be the cost, and they are 3% of it. It was merges ([sweeps](sweeps.md)), and reading pages once the data no longer fitted. The sweep now skips pages that have nothing to expire, and
a tick asks each range for its memory once in place of three times. Neither was timed alone.

## Result

Six servers of three cores with 15 million copies each and `-Xmx5900m`, as on a machine of 8 GB, on 32 idle cores, 55 s after their import. One run of 40 s. Other changes since 0.4.0,
above all to merges, are in it too. 0.4.0 had heaps of 8 GB, on another machine of the same kind.

| | Failed | Query p99, ms | Write p99 | Write p99.9 | CPU, µs an operation |
|---|---|---|---|---|---|
| 0.4.0 | 393 | 23 | 137 | | 1,300 |
| Now, on G1 | 0 | 2.6 | 15.0 | 29 | 607 |
| Now, on [ZGC](collector.md#zgc-for-all-but-small-servers) | 0 | 2.6 | 12.2 | 19 | 629 |
| 24 servers of one core with a tenth of the copies, on ZGC | 0 | 5.5 | 16.9 | 22 | 693 |

Ground of eight times the memory, by `ITEMS=1000000 bench/measure cold` with heaps of 1 GB on eight shared cores. Each pair ran back to back, once. p50 / p99 in ms, and CPU in µs:

| | Just after loading | Nearest, 2,000 a second | 4,000 | Moves, 2,000 |
|---|---|---|---|---|
| Before | 4.0 / 23; 1,389 | 2.4 / 17; 983 | 2.6 / 19; 811 | 11 / 45; 1,990 |
| Packed ids and slices | 4.5 / 33; 1,452 | 2.4 / 19; 949 | 3.4 / 24; 784 | 17 / 50; 1,767 |
| Later code, on G1 | 7.0 / 45; 1,841 | 2.7 / 22; 1,082 | 3.6 / 26; 865 | 7.5 / 47; 1,746 |
| The same on ZGC | 11.5 / 72; 2,107 | 2.3 / 11; 1,078 | 2.6 / 16; 853 | 8.8 / 37; 2,016 |

Slices cost no CPU. Their latencies were worse in that one pair, which was not repeated.

We first took the worse first column for noise. It was the lazier [sweeps](sweeps.md): a load now left its runs unswept, and each search had to read them all. So a server whose data
does not fit sweeps as eagerly as before. That column alone, within ten minutes:

| | Failed of 40,000 | p50 / p99, ms | CPU, µs |
|---|---|---|---|
| Before | 0 | 5.1 / 36 | 1,378 |
| Lazy sweeps, the second run on G1 | 0; 6,139; 1,109 | 18 / 218; 75 / failed; 61 / failed | 1,994; 2,615; 2,778 |
| Eager where memory is short, on ZGC | 0; 0 | 5.1 / 39; 5.3 / 42 | 1,548; 1,643 |

## The sizing of 0.5.0

This was the manual's table for 2 billion items with 144 bytes of id and value each, at 380,000 operations a second.

| | Measured | On each of 400 servers |
|---|---|---|
| Copies | 3 of each item | 15 million |
| Memory | 247 bytes a copy, home included, with UUIDs for ids and values of 131 bytes | 3.7 GB. A machine of 8 GB gives ranges 4.4 GB by default, which keeps up to 16 million such copies in memory. |
| Disk | About 400 bytes a copy (one server, at b19fde8), and [up to 2.3 times the rows](../docs/storage.md#space) while files merge | 6 GB in use; allow 15 GB, and half as much again to take over a dead neighbour's ranges |
| CPU | In the JVM, about 570 µs an operation among 400 servers at that peak, where next to nothing is batched | Over half a core, and as much again for a costly virtual network. Allow half as much again for the loss of a zone. |
| Network | About 4.6 packets sent for an operation by the servers, and 3.3 by the client, among 400 servers. The bytes are of three servers on code older than f69473f. | 6 to 14 MB/s out, in some 4,400 packets a second each way |

With two and a half cores each and a costly virtual network, the machines were 54% busy at the peak, and 64% at 1.5 times that.
