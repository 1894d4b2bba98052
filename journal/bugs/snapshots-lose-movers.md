# A restore from snapshots lost items that were saved before any of them

## Found by

The documents stated it as a limit. A model testing the operator's tools showed it on six real servers.

## How it showed

Three disks are copied, 1,000 of 4,000 items move, and the other three are copied. After the restore and `recover`, 52 to 77 items were gone.

## Cause

The item's old range was copied after the move and its new range before. A departure left only a note, which has no value. In the simulator, a look at every row of every
restored disk found none of the lost items.

## Fix

A departure to another range keeps the row on the disk, at its key, under a name that is no item's. It is deleted with the note, or by a drop of its layer. `recover` fetches it
for an item of which nothing better is left, and lists the item as set back. A move within a range is one entry, and keeps nothing.

A kept row must not undo a delete. So it is used only if the item's home lists it, no note tells of a later delete, and the range that it went to has forgotten no note as new as the move.

- The first version took that last fact from the floor, which a revival raises, and so it skipped revived ranges. That brought back an item which had been deleted 70 s before the
  snapshot of its new range. A revived range now records its old floor.
- Ground that served after the restore forgot the rows 30 s later, before an operator would have run `recover`. After a start, notes now stay until the whole cluster has been seen to serve.
- As first landed, the rows had no limit. A model testing the fix moved items of 200 KB back and forth, so that 30 MB of items took 891 MB of disk, and `recover`, which rebuilds a range in memory, killed the last survivor.
  A new replica never caught up either, since each copy had 300 MB of kept rows. A limit of 32 MiB a range mended both, and lost 12 of 140 items of 140 KB that left together.
  Refusing moves at that limit lost none, but refused 10 of those 140 in a healthy cluster, and was not landed.
- There is no limit now. The [rebuild streams](recover-runs-out-of-memory.md), and a copy takes every kept row unless writes have outrun the last one. A first version then went down to 32 MiB and no further:
  on a busy machine that was outrun too, 47 times. The last step is 1 MiB.
- Readers end a page only between keys, and one large item that goes back and forth would pile up a gigabyte at one. It now leaves only its newest row there (`KeptRowsTest`).
- The first random test passed without the fix too, since some older copy nearly always had the item. With one range's disks copied last, it found a twin: a range that had moved from the later disks
  to the earlier was on none. The ground of a replica that moves away now stays as a remnant for the retention time. A search for single items leaves those out, since it brought a dropped layer back from one.
- Rows in the notes' pages would have counted against memory, and refused moves of large items.
- A replica whose copy was outrun has the notes, but not all their rows. As the newest copy it had 88 of 300 rows that the older disks still kept. `recover` now looks for each row that the leader lacks on all disks in use and all
  set-aside folders, by its note's version, so it can find no other. Lending the rows before the range is founded was the first plan: all of them would sit on a heap, and few are needed.
  The test then still listed one item as gone, which looked like a hole in the search. It was the test's own last put, made after the older disks were copied, and was on none.
  A copy that was neither proven old nor left in use can be overwritten before the search; that takes a second fault beside the restore.

What is left: snapshots that span more than `notes.retention-ms`; an item that moved while its layer was being dropped; and writes
after the restore that fill a quarter of the room for notes before `recover` runs.

## Why one case is still open

**Snapshots that span more than the retention.** An item moves from A to B. B's disks were copied before that, and A's and the home's are copied at some later time, which no server knows. For the item to be on one of those, A or the home
must hold it for as long as it lives. If A does, an item leaves a row on every range that it has ever left, which has no bound. If the home does, every item is stored six times and every write goes to the disk twice: another design, not tried.
Any finite time only moves the limit, and `notes.retention-ms` sets it.

## Cost

Cluster version 2. For each move between ranges, each replica writes the old row once more and deletes it later. The disk holds 30 s of those, however much that is, and memory none. A copy of a range is larger by as much. A replica's ground stays on its old disk 30 s longer. Each server asks for a status after its start. A row that a leader lacks costs `recover` a read of its key on every disk, and of all set-aside ground.

## Test

`SnapshotMoversScenarioTest`, and the rules `kept-*` of `sim/mutate`. On six real servers 0.3.0 lost 52 items, and the fix none in two runs. `meander check` no longer
excuses an item that is gone after snapshots. `aReplicaCatchesUpThoughWritesOutrunACopyWithAllKeptRows` and `anyReplicaGivesTheKeptRowsThatTheOthersLack` show the search of other disks, in the simulator.
What is open has the expected failure `anItemIsKeptThoughTheSnapshotsSpanMoreThanTheRetention`, and two in `KeptRowLimitsScenarioTest`: a move during a drop, and writes before `recover`.
For the second, only the new range's disks are restored, and the other servers restart in turn. When all stopped at once, the test's writes were refused until `recover` had run.
