# An export that reads the ground in order

An export listed the homes and looked up each item on the ground. That made it exact for free, since a name has one home key for ever. But each
item was a random read, and once data outgrew memory a load of its range: 2,000 items a second.

Reading the ground in order is easy. The trouble is an item that moves from ground not yet read to ground already read, or the other way. Searches
catch those by notes, which last 30 s.

## Options

All but the last were ruled out on paper.

| Option | Why not |
|---|---|
| Pin the notes for the export's length | Every server's memory would grow with the rate of moves times hours, and a pin dies with its server. |
| Pin the runs on all servers within one window of notes | Nearly a snapshot, and no memory in the client. But one lost server ends it, it cannot resume, and it keeps dead rows on disk for hours. |
| Give the rows up to a version, then ask the homes for the newer ones | An item that was given and then changed comes twice. Neither end can tell that it was given. |
| Keep the names in a file | One pass at any size. But a library would fill its caller's temporary folder, and a backup could resume nowhere. |
| Parts of a backup by ground, with repeats left to the restore | Shares that run in turn lose an item that moves from a later one's ground to an earlier one's. |
| A perfect hash of the homes, with a bit for each name | Half a byte a name, for one more walk of the homes and a special case for ids that collide. |
| **Up to a version, then the newer ones, less the names given** | Chosen. |

The version is each home's own (`Baseline`): the highest up to which the ground has followed it. So no clock is trusted, a name has at most one row that is so old,
and a home that has not changed since answers without reading a row.

That also makes the table of names cheap. Nothing is looked up while names are added, so it appends to buckets: 10 bytes a name, where a search's table takes
20 to 40. It keeps 64 bits where that keeps 128, but only changed names are looked up, each among some 4,000.

**The price** is memory in the client, or passes. Two billion names are 20 GB, or five passes with 4 GB, and each pass has the servers read all the ground.
A backup makes at least four, so that it can resume. From 64 passes on, looking items up is taken to be cheaper, and the old walk of the homes does it all. That 64 is an estimate.

## From the checkpoint, not from memory

A paged search of the whole globe was the other way to read, and needed nothing new on the servers. It would have pushed the working set out of the cache, and
needed a filter by hash inside the index. Reading the runs directly is the same path whether data fits or not.

The checkpoint lags by half a second. Forcing one for each page would have made hundreds of small runs a second. So a range's first page takes a read index under a lease,
and later pages carry it to any replica.

Ranges take turns a page at a time. A file in strict key order would be imported into one range at a time.

## What went wrong

- **A table's export failed on cold ground.** Its header needs to know whether any item has fields. That was a nearest search, which memory answers from summaries at once. On disk it read every
  page and outlasted the notes. Only a real cluster showed it, and the script hid the failure at first. It is now a pass of the same export with a filter on the servers, so a table costs them two readings.
- **A server that could not checkpoint held a page for ever**, while it answered pings. It now refuses after 3 s.
- Looking for separators with Guava's `CharMatcher` was 83 of the 273 samples of writing CSV. Four calls of `indexOf` replaced it.

## Speed

A backup of 10 million items from nine servers went from 1.0 million a second to 1.5 to 1.7 with two threads, and query p99 beside it from 1.1 to 2.0 times its own. Eight threads give 1.7 to 2.3 million, at 4.7 times. So 2 million with p99 at most doubled is still **missed**.
The limit at two threads was not found; the command's four threads take about 0.6 µs an item on each side of their queue.

A CSV export of 3 million items, in alternating pairs on a busy machine, in thousands a second:

| Change | Before | After | |
|---|---|---|---|
| Syncing the file in the background, every 32 MB | 562, 604, 657, 450 | 511, 689, 560, 580 | No gain. Not kept, and in no commit. |
| Formatting pages on four threads | 544, 639, 500, 375 | 664, 786, 692, 543 | Kept |

## Copies of ranges

A snapshot was whole in memory at both ends. Sending run files was the other idea, but a run holds all ranges of a server and a range lies in many runs, so there is no file to send. The
sender holds a view of its runs and reads eight pieces at a time. The receiver appends to a run that no commit lists, and the checkpoint that installs the replica takes it
in. Two servers in turn were wiped and refilled with 516 MB through heaps of 128 MB, and the export's checksum was the same before and after. The ranges had split to about 1 MB by then, so that run shows
the path working, and not its memory with a large range.

## Two billion items, and a layer of 840

Figures are from a busy shared machine, with three servers and 4 million items.

**Passes grew with the data**, so the servers' work grew with its square: ten passes for two billion names and a 4 GB heap. The table above rules out a file of names, since a library must not fill its caller's temporary folder. That does not hold for the command line, which
now lends the client that folder. The names go to up to 128 files by home key, and step 3 reads one at a time. With memory for a tenth of the names, ten passes took 5.1, 3.4 and 2.9 s, and one pass with files 2.2, 1.8 and 1.8 s, in turns.
A backup still makes four passes so that it can resume, and one for each share.

The change feed could tell whether a row left before or after its page was read, and so do without names. But it keeps minutes, an export may take hours, and the moved names would need the memory instead.

**A small layer cost as much as all names.** Every home sent all its names, a page at a time, and the client threw away those of other layers. A table did that twice, once for its header.

| `meander export --layer few`, where any command takes 1 s | Seconds |
|---|---|
| 0.4.0 | 6.5-11.5 |
| Homes filter by layer, those without the layer are skipped, and eight pages are under way | 2.6-3.3 |
| And up to 8 MB are read once, and held for the header | 2.2-2.6 |

What is left is the homes' reading of their own rows, which is at most one home for each exported item. An index by layer would end it, at a price in memory for every item.

Those homes still built and hashed the name of every row before they looked at its layer. They now compare the layer in place. With 840 items among 15 million, on one server that shared two busy cores with
the command, five exports took 5.1 to 6.4 s before and 1.0 to 2.0 s after, with the same rows. About 0.4 s of that gain is the command's [quicker start](launching.md#short-commands-again).
