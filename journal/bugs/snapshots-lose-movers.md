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
  A range now keeps 32 MiB at most (`KeptRowsTest`). Each note has its row's size in spare bits, so all replicas count alike.
- The first random test passed without the fix too, since some older copy nearly always had the item. With one range's disks copied last, it found a twin: a range that had moved from the later disks
  to the earlier was on none. The ground of a replica that moves away now stays as a remnant for the retention time. A search for single items leaves those out, since it brought a dropped layer back from one.
- Rows in the notes' pages would have counted against memory, and refused moves of large items.

What is left: moves beyond that limit; snapshots that span more than `notes.retention-ms`; an item that moved while its layer was being dropped; and writes
after the restore that fill a quarter of the room for notes before `recover` runs.

## Why two cases are still open

**Snapshots that span more than the retention.** The old range's disks are copied some time after the move, and no server knows when. So they would have to keep every departed row for ever,
or each home a second copy of every item. Any finite time only moves the limit.

**More than the limit leaves one range.** Of 140 items of 140 KB that leave together, 12 are lost, and listed. The rows are already only on the disk. The limit is there for what reads a whole range:

| Tried | Result |
|---|---|
| No limit | A recovery's rebuild ran the last survivor out of memory, and a new replica never caught up, since each copy had 300 MB of kept rows. |
| No row left out, and moves refused at the limit, as when notes are full | None was lost, but 10 of those 140 moves were refused in a healthy cluster. A range could send off 4 such items a second, and took no delete meanwhile. 0.3.0 takes over 100. Not landed: it refuses writes in plain use, with no fault, to spare items that `recover` lists after all disks were restored to different moments. |

Left to try: no limit, with a rebuild that streams its rows to a `Disk.Stage`, and copies that send kept rows after the replica has caught up. The disk then holds all that leaves in the retention time.
Keeping only each item's newest row loses nothing, and would spare items that go back and forth, but not a fleet that leaves at once.

## Cost

Cluster version 2. For each move between ranges, each replica writes the old row once more and deletes it later. The disk holds 30 s of those, and memory none but in a recovery. A replica's ground stays on its old disk 30 s longer. Each server asks for a status after its start.

## Test

`SnapshotMoversScenarioTest`, and the rules `kept-*` of `sim/mutate`. On six real servers 0.3.0 lost 52 items, and the fix none in two runs. `meander check` no longer
excuses an item that is gone after snapshots. What is open has expected failures: `anItemIsKeptThoughTheSnapshotsSpanMoreThanTheRetention` and `anItemIsKeptHoweverMuchHasLeftItsRange`.
