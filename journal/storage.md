# Storage: packed runs for rows, RocksDB for the rest, and a log of checked sectors

All figures are from a 32-vCPU AMD EPYC virtual machine (ext4, Temurin 25) that was running other work, with a load
average between 3 and 55. The same figure moved by up to 1.4x between runs, so only larger gaps mean anything.

RocksDB has since given way to a manifest ([damage.md](damage.md)), and the whole merge to [sweeps](sweeps.md).

## Queries do not read the disk

An earlier study scanned 2 million items both ways. RocksDB was compacted, uncompressed and wholly in its block cache.

| Results | 10 | 100 | 1,000 | 10,000 |
|---|---|---|---|---|
| Blocks in memory, ns a candidate | 14 | 7.4 | 3.8 | 3.2 |
| RocksDB iterator, ns a candidate | 813 | 298 | 252 | 283 |
| Whole query in memory, µs | 2.2 | 5.0 | 18 | 77 |
| Whole query through RocksDB, µs | 22 | 77 | 716 | 6,590 |

So the disk never serves a point read. It takes writes, and now and then gives back a whole range.

## A row per item against packed blocks

A move may cost 60 µs over all servers (Redis with two replicas: 121). It changes three rows on each of three
replicas, so a row may cost about 2 µs, compaction included.

`StoreBench` inserts 7.5 million items (15 million rows, 2.0 GB), then moves 7.5 million at random. CPU is the whole
process's, with the collector and making the changes, until merging has stopped. Each line is one run.

| Store | Commit | Changes a checkpoint | µs a row | µs a move | Bytes written a move | Load 100,000 rows, ms | Load all, s | On disk, GB |
|---|---|---|---|---|---|---|---|---|
| RocksDB rows, levelled | fa6d881 | 198,000 | 4.35 | 13.1 | 1,890 | 34-53 | 4.7 | 2.2 |
| RocksDB rows, universal | fa6d881 | 198,000 | 3.46 | 10.4 | 1,160 | 87-142 | 10.0 | 4.2 |
| | | 12,000 | 3.76 | 11.3 | 1,210 | 114-139 | 14.2 | 3.3 |
| Packed runs, first version | a875737 | 198,000 | 1.45 | 4.4 | 850 | 43-89 | 5.2 | 4.0 |
| Sorting primitives, not objects | 976f182 | 198,000 | 1.10 | 3.3 | 810 | 49-75 | 5.0 | 3.9 |
| **Merging through our own heap** | d236c1b | 198,000 | **0.95** | 2.9 | 860 | 37-55 | 3.7 | 4.0 |
| | | 12,000 | 1.03 | 3.1 | 1,120 | 31-85 | 2.8 | 4.0 |

The RocksDB side had sorted and deduplicated batches, one JNI call a row, no compression, no block cache, 64 KB blocks,
a 32 MB memtable and, for universal compaction, 16 runs before a merge. It missed the budget by 1.7x at best, and
its cheapest setting needed all of the 10 s allowed for a restart just to read. It wrote only 1.4x the bytes, so most of
the gap is work per key, in the memtable and in each compaction.

Packed runs win by 3.6x. Their price is about 770 lines of our own and twice the disk of levelled compaction. RocksDB
stays for what suits it: small records that are overwritten all the time, and the one atomic write that commits them
with the list of runs.

Not built:

- Blocks rewritten in place. 200,000 random changes touch nearly all of 60,000 blocks, so every checkpoint would
  rewrite the store.
- Ingesting a table file per checkpoint. It saves the memtable but no compaction, and two small files a second make
  more of that.

Wrong guess: that the bytes would be the cost of packed runs. A profile put sorting row objects and collecting them
ahead of everything else.

## Telling a torn tail from damage

With a checksum per record, a flipped bit in the last synced record looks just like a write that a power loss tore.
Cutting it loses an acknowledged write; refusing it means that a cluster cannot restart after a power loss.

So the unit is the sector, which disks write atomically, and every sector is valid at all times, blank ones too. A torn
write leaves valid old sectors, and damage leaves invalid ones. It costs 3% in headers, and padding of under 512 bytes
a sync. `LogReaderTest` flips every bit, cuts at every offset and tears the last group in all 255 ways.

Three more holes showed on paper, and each has a test in `DamageTest`:

- Two tears at one place can splice into a group that looks whole. Recovery erases the remains of the first.
- After a failed sync the page cache still shows the bytes, and calls them clean. The folder is marked as damaged; in
  case the process dies first, recovery also writes the last group again. No test fails a sync on a real device.
- RocksDB takes a cut log or manifest for a crash and opens with less. A mark in our log catches a lost end, and a
  chain of commit keys a lost middle.

One hole did not show on paper. Flipping a bit at every offset of every file hung RocksDB 11.8.1 inside `open`, at full
CPU, when a manifest record's type went from 1 to 5. The default test, at every 97th offset, had passed. `RocksLogs` now
looks for such a record before RocksDB does. After that, all 30,000 flips, cuts and deletions were either reported
as damage (79%) or left the data whole.

The applied index cannot run ahead of the data, since one write commits both; `KillTest` checks that under SIGKILL.

## What a sync costs

The earlier study found a 4 KiB write and sync to take 357 µs when appending and 174 µs into a prewritten file. The
CPU matters as much, and depends on how the file was prewritten (the better of two rounds):

| 4 KiB write and sync | CPU, µs | Median, µs |
|---|---|---|
| Appending | 171 | 441 |
| Prewritten in pieces of 1 MiB | 94 | 239 |
| **Prewritten in pieces of 16 KiB** | 79 | 214 |
| Direct I/O | 50 | 151 |

Direct I/O is a little cheaper, but not every file system takes it. Syncing less often gives more. `LogBench`, two runs:

| Batches a second | Back to back (d236c1b): share of a core, median wait | 2 ms apart while crowded |
|---|---|---|
| 300 | 7-8%, 1.2-1.3 ms | 8-9%, 1.7-2.1 ms |
| 3,000 | 15-18%, 0.6-0.7 ms | 9-10%, 2.1-2.7 ms |
| 10,000 | 20%, 0.4-0.5 ms | 9%, 2.1-2.3 ms |

The p99 was 7-13 ms either way, set by the busy machine. A fixed interval was tried first and dropped, because it would
also slow a client that writes one item at a time. What counts as crowded has since changed: see [write-path.md](write-path.md), and then [pulse.md](pulse.md).

## Fuzzing

Jazzer ran 3.5 million edited logs through the decoder in 8 minutes, in a 256 MB heap, with no crash, hang or wrong batch.
