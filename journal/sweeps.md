# Sweeps: give space back without holding up checkpoints

## The problem

One merge ran at a time, and at 192 runs the store's one thread waited for it, with all checkpoints and loads behind it. All runs were merged only once half of the
store was dead and the newer runs outweighed the oldest. Deletions are small beside the rows that they kill, so after 99% of 1.1 million items were deleted a server kept 1.4 to 1.7 GB for 11 MB.

## The design

A whole merge at a lower threshold would need room for a second copy every time, so it cannot stay under 1.5 times the rows. A levelled tree can, but is a new format and a new reader.

A run could already erase spans in older ones. So the whole merge is cut into slices, each a run that erases its own span, and an old slice goes as soon as new ones cover it. The format and the reader
stay as they were, and the stack itself says how far the sweep is. Merges of different levels run side by side, on runs that they hold, and so do reads.

## What it costs and gains

`StoreBench DIR 5000000 5000000 4000`: 10 million rows, 1.3 GB, with checkpoints of 4,000 items back to back. An idle 32-core AMD EPYC virtual machine; the median and range of three runs.

| | 0.2.0 | Now |
|---|---|---|
| Slowest checkpoint while inserting, ms | 537 (351-826) | 80 (73-86) |
| Slowest checkpoint while moving, ms | 2,800 (2,584-3,357) | 29 (29-35) |
| CPU a row inserted, µs | 1.26 (1.17-1.67) | 1.26 (1.14-1.31) |
| CPU a row moved, µs | 1.23 (1.14-1.48) | 1.44 (1.36-1.46) |
| Bytes written a row inserted | 300 | 383 |
| Bytes written a row moved | 354 | 551 |
| Loading all, ms | 697 (615-719) | 944 (814-1,295) |
| Opening, ms | 55 (36-57) | 545 (77-682) |

Less dead space is paid for in writing: 56% more bytes a move. The cause of the slow opens was not looked for; deleting an unfinished merge's file is the likely one. The changes were
measured together, not one by one.

Three real servers on a busy machine, 1.1 million items of 1 KB, 1.25 GB of rows on each; one run of each version. Folder sizes:

| | First version | Final |
|---|---|---|
| 10,000 overwrites a second | not run | 1.4 to 1.8 GB, but for the first sweep |
| As many as the cluster took | 2.1 to 2.5 GB at 47,000 a second, 3.2 in the first sweep | 1.6 to 2.3 GB at 32,000 a second |
| After deleting 99% | 240 MB, for good | 28 MB after a minute |
| Bytes written to the disk for each byte overwritten, log included | 6.3 | 7.5 to 8.3 |

## What failed

- **The server's estimate of live rows leaves out notes and receipts.** To keep them from being swept for ever, the first version also demanded that as much had been written, or had left
  the estimate, since the last sweep. But the notes of a mass delete die 30 s later, with little writing. Now any change allows another sweep after a pause of ten times the last one's length.
- **Each slice began by resting**, so under heavy churn the sweep fell behind. It now rests only while it has read twelve times what checkpoints have added.
- **The manifest stayed at 21 MB**, since its limit came from its first frame, which happened to hold many unapplied entries. The limit now follows the records.
- **The first sweep after a bulk load doubles the rows**, since no old slices exist to go as it passes: 2.8 GB for some seconds. Merges that write slices from the start would cure that. For now a sweep begins only if there is room to end it.

## A folder of three times its rows

A server with 15 million copies and random ids had a folder of 15.5 GB a minute after its import. Its rows come to about 5.5 GB: 260 bytes on the ground, where the id is stored twice, and 106 at home.
We found the cause by reading, and did not trace that run. The estimate of live rows left out each ground row's name, which is a fifth of the store with such ids. So a store without one dead row looked due, and its first sweep held all rows twice, beside a merge of a level.

| Option | |
|---|---|
| Count the names (chosen) | The homes on the same server give their mean length. It only postpones the doubling to the first real sweep. |
| Also sweep a store that only grows (chosen) | Rows outside slices are kept under 40% of the live ones, or 1.75 GiB. That bounds every sweep, and costs a large load up to 2.5 more writes of each row, less one merge of a level. |
| Merges that write slices | Thirty times the files, and levels that no longer count runs |
| Punch holes behind the sweep | Only on Linux, and the scrub would have to know of them |

New items also no longer hurry a sweep, since they leave nothing dead. Imported rows have lost their receipts too, which were 25 bytes each ([bulk inserts](bulk-inserts.md)).

The slack was first a multiple of the smallest slice. Tests use tiny slices, so they swept on disks that they meant to fill.

## Lazier while there is room

Dead rows may now reach 80 to 140% of the live ones, but no more than the slack. Without that cap a full-size folder would reach 12 GB. Ground that is read from the disk is swept as before, since each run costs it a read.

`StoreBench DIR 1000000 4000000 4000`, on two cores of a busy machine, twice in turn, with only this changed:

| | 20 to 35% | 80 to 140% |
|---|---|---|
| Bytes written a row moved | 497, 516 | 320, 341 |
| CPU a row moved, µs | 1.63, 1.76 | 1.29, 1.60 |
| Folder at the end, MB | 343, 306 | 575, 321 |

The price is room, and a start that reads up to 1.75 GiB more. A full-size server gains little, as its 20 to 35% is about the slack.

## A crowd needs no sweep

In the stadium on [24 machines](full-size-run.md), merges took 13% of the process on two servers, and 1% on most others. Those two were sweeping 5 GB at full speed, for the dead rows of 80,000 items. The others had been
saved by a merge of the second level, which comes every 128 s. A crowd fills the slack sooner.

Now a sweep that is due gives way to a merge of only the newer runs, if the indexes show that a third of their bytes lie at keys where the older runs have nothing for them to replace. Even traffic fails that test, and so does an import.

A store alone on two cores of a busy machine, one run each. All sizes were a quarter of the real ones, the slack too: 1.2 GB, 20,000 ids of 1 KB, and 875,000 moves with their kept rows.

| | Before | After |
|---|---|---|
| Sweeps; merges in their place | 4; 0 | 0; 6 |
| Read, MB | 6,902 | 2,675 |
| Written, MB | 7,084 | 2,742 |
| CPU, with checkpoints and the load, s | 14.9 | 11.9 |
| Largest folder, MB | 2,055 | 2,070 |

A store of 2.2 GB under the whole slack gained less: it wrote 19% less, and its folder peaked at 5.1 GB where it had at 4.6. So the newer runs may be at most half of the live rows.
Such a merge cannot drop deletions, so a crowd that stays still brings a sweep in the end.

## The size of a folder

Three servers on one shared 32-core machine, with 1.1 million items of 1 KB, which are 1.25 GB of rows on each, sweeping at 20 to 35%:

| While | A server's folder, in multiples of the live rows |
|---|---|
| Idle after loading | 1.02 |
| 10,000 items a second are overwritten | 1.1 to 1.45 |
| 32,000 a second are, which is all that the cluster took | 1.3 to 1.8 |
| The first sweep after a bulk load runs | Up to 2.3, for some seconds; about 1.5 for rows of over 4 GB. It waits if the disk has no room for that |
| A minute after 99% of the items are deleted | 28 MB, for 12 MB of rows. The log takes 4 to 8 MiB however little there is |
