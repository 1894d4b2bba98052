# A write must not cost more when its server is behind

## The problem

The stadium collapsed on [24 machines of two cores](full-size-run.md). Profiles of the crowd's three servers showed work that grows with the backlog, so that overload fed itself.

| Work | Share of the process | Cause |
|---|---|---|
| Searching notes | 6 to 11%, and stalls of up to 1.5 s | Every move arrives at an empty key, and searched all notes newer than itself. Being late was enough: it needs no repeated step |
| Writing the manifest | 4 to 12% | Each checkpoint wrote all unapplied entries again. Pending changes were written twice |
| Merging runs | 3 to 14% | [A sweep of 5 GB for 80,000 items](sweeps.md#a-crowd-needs-no-sweep) |

The host also took about 40% of one of those machines' time. So these costs may have deepened the collapse without being its cause.

## Notes

A search that would pass eight pages now builds a hash table of the highest version at each key, as far back as steps ask. The table goes whenever notes are forgotten, so a prompt range has none. A permanent one would add a third or more to the notes' memory.

One series alone, with 4,000 notes a second, on two cores of a busy machine; one run. The time is for one search and one new note.

| Steps are late by up to | Before, µs | After, µs |
|---|---|---|
| 5 ms | 0.8 | 0.6 |
| 100 ms | 1.4 | 0.6 |
| 1 s | 11 | 0.5 |
| 5 s | 72 | 0.6 |

A repeated step whose item has since left still searches as far back as its note.

## The manifest

Unapplied entries now have records of their own, each written once. Rarer checkpoints were rejected on paper: changed rows force one every 2 s anyway. Keeping the log would give up the [single cut](checkpoints.md).
A test counts the bytes. The gain in time was not measured, since no follower fell that far behind in the runs below.

**A wrong guess:** that pending changes were dear for their bytes. With a record at once for each change of 512 bytes or more, the manifest took 7.6% of the process in three runs, and 6.3% without. The cost is in encoding
many small messages, three times each: for the checksum and for both files. So only changes of 8 KiB get a record at once, such as an import's batches. That gain was not measured either.
Left to try: one record for all that a checkpoint finds newly pending, with a list of the versions that still are.

## No gain in goodput was shown

Three real servers on two cores each, with two or three busy loops on each core, on a busy machine. They had 1 million items and a crowd of 80,000 ids: 33,000 writes a second, and 58,000 for the last 20 s. "After" has all
the changes, with the limit of 512 bytes. No checked answer was wrong.

| Pair of runs | Operations a second, before | After | Failed calls, before | After |
|---|---|---|---|---|
| 1 | 36,300 | 28,400 | 319,000 | 806,000 |
| 2 | 35,500 | 35,600 | 366,000 | 359,000 |
| 3 | 38,500 | 40,900 | 183,000 | 31,000 |

An earlier pair, with fewer busy loops and up to 97,000 writes, failed 142,000 calls before and 298,000 after. In the first "after" of the table the load itself ran 0.8 s late.

These figures say little about the servers. A client that is behind folds the waiting writes of one id into one, and counts all as saved. Only in the third pair were the homes' own rates read. At three moments they took
29,400, 13,700 and 23,200 writes a second before, and 32,000, 32,400 and 26,600 after.

## Not changed

- Leaders "stopped waiting" for a reader about 11,000 times, while servers stepped aside 48 times. A server that does so gives up the leases of all its ranges, which would explain the count.
- A move between two pieces of a crowd keeps its old row on the disk for 30 s. So splitting a crowd nearly doubles what its checkpoints write. Recovery needs those rows.
- The size of a hot piece's copy, and snapshots for slow followers, were not examined.
