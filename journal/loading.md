# Loading

## The problem

A third of a [restart](restarts.md) is loading. The plan was to store blocks as memory has them, so that loading is a read and a checksum.

## The profile

One server with 5 million items and UUIDs, just imported, so that each range lies in some 50 runs. It had ZGC and was told of three cores, on a busy machine. Seconds of CPU until it was ready, with [rows](row-format.md) that need no packing:

| | Seconds | Would blocks on the disk save it? |
|---|---|---|
| Compilers | 3.1 | No |
| The loop, and the main thread | 2.4 | No |
| Committing and first touching the heap | About 1.4 | No |
| The collector | 1.0 | Partly |
| Merging runs, row by row | About 1.1 | Yes |
| Building blocks | About 0.9 | Yes |
| Building homes | About 0.7 | No |
| Merges in the background | 0.8 | No |
| Reading and checksums | 0.5 | No |
| All | 13.3 | |

## What was done

Loading made 716 bytes of objects for an item that keeps 247. So the collector found every page of new blocks half empty, and copied it.

| Change | Gain, in one profile each |
|---|---|
| A walk over runs reuses its rows and its read buffers, and a home's loader one buffer | The collector takes 0.4 s, not 1.0 to 1.4 |
| A run's next 2 KB are fetched together, since among 50 runs they have left the cache | 0.26 s less, of the loaders' 5.4 |

**A whole start did not show it.** It took 6.7 to 7.9 s with and without the first change, in two runs each, and the machine's other work moved it by more than that.

## Again, on quiet cores

One server with 8 million items and UUIDs on three cores, in 57 to 129 runs. Of 14 s of CPU the loaders took 6.9, and a third of that was the kernel giving the heap its pages. The compilers took 3, the loop and the main thread 2.2,
the collector 1, and merges 0.7 to 1.1. The cores are full from the second second on, so whatever is saved shortens the start.

| Change | Before | After |
|---|---|---|
| No object for a row: its key comes as two numbers, a home's usual row is read in place, and the hashes fill one array. Seconds until ready, in turns | 5.6, 6.0, 6.1 | 4.4, 5.3, 5.3 |
| The loaders' CPU there | 6.9, 6.9, 7.2 | 4.7, 5.9, 5.6 |
| The collector's | 0.7, 1.3, 0.8 | 0.3, 0.5, 0.4 |
| Sweeps and large merges wait for a second for each 256 MB stored, and 30 s at most | 0.5 to 1.1 s of CPU | Not timed alone |

Merges first waited only on a server whose data fits in memory, and that changed nothing. We think that the first estimate, before any range is loaded, said that it does not fit.

One server with 15 million items and UUIDs, on three cores of a machine of 32, with `-Xmx5900m`. Each start had a fresh copy of a folder that 0.6.0 had just imported, in the page cache. The builds took turns, and the host
withheld much time from all but the second run of 0f0c5967.

| | Ready after, s | CPU, s | Live heap, bytes an item |
|---|---|---|---|
| 0.6.0 | 17.2, 13.4, 9.4 | 46, 35, 25 | 234 to 235 |
| 0f0c5967 | 8.1, 6.6, 8.4 | 20, 16, 21 | 247.5 |

So the target of well under 8 s is met only on an undisturbed machine.

With 8 million items, G1, which has huge pages from the start, took 7.8 s, and a heap that is whole from the start 7.2, against 5.8 to 6.3. Each is one run.

## Blocks on the disk

They were **not built**. By the profile they would save 2 s of 13, and a larger share with 15 million items, where the compilers' part stays the same. After the changes above, merging runs and laying out the ground's blocks, less the kernel's part, are a fifth of a start's CPU.

They also do not fit the runs as they are. A checkpoint that wrote changed blocks would write 10 KB for each row of 170 bytes. So only a sweep could write them, and a start would apply all later rows one by one. Those may be 40% as many as the live
ones, and a put costs ten times what loading a row does. To gain, a start would have to merge the later rows into only the blocks that they touch, and cold pages would have to be read by layer and not by key.
