# Backup

An export was the only backup. It is one stream on one thread, begins anew after any failure, and cannot show that it is whole: a CSV cut
at a line's end imports without complaint.

A backup has since come to [read the ground in order](export.md), many parts at a pass. The parts are what they were, and the speeds here are from before.

## Choices

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What is a part? | A slice of the homes' keys. A name has one home key for ever, so parts read hours apart neither miss a mover nor hold it twice. | Ground ranges would read faster, in order and without a look-up for each item. But an item can move from ground not yet read to ground already read, and the notes that catch that are kept for 30 s. |
| How do machines agree? | They don't. Share K of N is a fixed fraction of the keys, with a manifest of its own. | One plan for all needs a shared folder with working locks. The price: shares of different days pass as one long backup. |
| Where is a restore's progress? | In one item of the cluster, a bit for each part, changed by compare-and-set | A file in the backup fails on read-only media, and is wrong once the cluster has been wiped. An item for each part cannot be removed in one step. |
| Who checks the backup? | Every machine checks all of it | If each checked its share, they would have to wait for each other before the first write, and could not run in turn. |
| The format | Binary, uncompressed | JSON Lines needs parsing and escapes. Compression was not tried. |
| An item's expiry | The time left, as in an export | With deadlines, last week's backup of a fleet that reports every ten minutes would restore nothing. |

The servers did not change. The client's export gained a span of home keys.

## Speed

Three servers and the command shared four cores of a busy 32-core AMD EPYC machine, whose other work ran on those cores too. There were 3 million
items with 20-byte values. Each row is one run, in this order, so the servers were colder in the first ones. CPU is in µs an item.

| Command | Items a second | Command's CPU | Servers' CPU |
|---|---|---|---|
| `backup --threads 2` | 402,000 | 3.9 | 5.5 |
| `export` to CSV | 324,000 | 4.5 | 3.8 |
| `backup --threads 1` | 368,000 | 4.1 | 3.2 |
| `backup --threads 2` | 531,000 | 3.8 | 2.5 |
| `backup --threads 4` | 538,000 | 4.3 | 2.4 |
| `restore --dry-run`, with the JVM's start | 2,400,000 | 0.8 | |
| `restore --threads 2` | 79,000 | 7.4 | 33 |
| `restore --threads 1` | 71,000 | 7.3 | 34 |
| `import` of the export | 84,000 | 9.2 | 32 |

CPU limits both. A backup costs about 6.5 µs an item in all, so four cores allow 615,000 a second, and it reached 87% of that. The disk is idle by
comparison, at 29 MB a second. A restore costs the servers what an import does, since it is the same writes on three replicas.

A backup is not throttled, and queries feel it. In `bench/measure backup` with three servers on three busy cores, a million items and 1,000 queries a
second, p99 was 4.4 ms alone, 13.8 ms beside two threads and 27.6 ms beside eight. The aim of at most twice is **missed** there. The queries'
client shared two cores with the backup, so some of that is not the servers'.

## The default number of threads

The first default was a quarter of the cores. A whole, quiet 32-core machine with 9 servers and 10 million items of 173 bytes showed that to be wrong:

| Threads | Items a second, in two backups | Query p99 |
|---|---|---|
| none | | 2.7 ms |
| 8 | 1,209,000 and 1,830,000 | 17.2 ms |
| 2 | 966,000 and 1,019,000 | 3.0 ms |

So a backup takes two. The aim was 2 million a second with p99 at most doubled: two threads meet the second half, and neither meets the first.
Two threads give 500,000 a second each, which fits the command's own CPU being the limit. What limits eight was not profiled; they wrote 317 MB a
second, synced, and were the servers' first backups. Four were not tried there. The restore, with eight threads, ran at 356,000 a second.

## Figures

These are of the backup that reads as [an export](export.md) does.

One run of `bench/measure backup`, on a virtual machine with 32 AMD EPYC cores: 9 servers, 10 million items, and a backup of 1.7 GB.
The backups ran beside 5,000 queries a second.

| | Items a second | Query p99 |
|---|---|---|
| No backup | | 2.4 ms |
| `backup` | 1,536,000, 1,667,000 and 1,656,000 | 4.8 ms |
| `backup --threads 8` | 1,679,000, 2,070,000 and 2,305,000 | 11.5 ms |

With three servers and 8 million items, on a machine whose host was short of CPU, `backup` gave 1,419,000 a second, and 558,000 with the runs kept out of the page cache
(`bench/measure export`). In a separate run, the 10 million were restored at 356,000 a second, with the layout and without the check.

Shares on several machines have not been timed.
