# A recovery costs what was lost

## The problem

After founding the new ranges, `recover` held every home and sent every name to one process, which compared homes and ground. So one lost range stopped all writes. At the
measured speed that was an estimated 3 to 6 hours for 2 billion items, before counting the passes that a bounded heap needs. Two servers of 400 that fail together share only a few ranges.

## The design

If the ranges that still serve have lost nothing, an item can be wrong only if it touches a revived range. A scan therefore has a filter, which the servers apply (`EvidenceFilter`).

- **A lost home.** Its items are held with it. Each ground range sends only the rows and notes of those names.
- **Lost ground.** Each home sends only the rows and pending changes that name a key there. Other ground sends only the notes that lead there, and reads no further than its notes.
  An item on which the home and the revived ground agree needs no hold, since any later write of it is pending until that ground is released, as in any outage.
- **The other items of that ground** are doubtful. Their homes are held for a moment, one in 32 at a time, while the items are read again and mended by the same verdict as before. If the surviving replica
  was up to date, only items with a pending change are doubtful.

Pending changes are taken to the ground in a second round of holds, after all mending. In one round, a change could reach the revived ground before another batch of its home was judged by the first read.

| Option | Why not |
|---|---|
| Filter, but hold every home as before | Simple, and the stop would be minutes in place of hours. It would still be a stop of all writes. |
| Hold single names, in the home's state | It is the least that need be held. But the hold must survive splits, merges and new leaders, and stop the home's own work on pending changes. That is a new rule in every write's path, for a rare event. |
| Mend with a compare-and-set, and hold nothing | A rescued row reaches the ground before its home is changed, and with a new version. It could overtake a client's write of that item. |
| Compare digests by bucket | Homes are in order of name and ground in order of place, so every row is still read on both sides. It saves no more than the filter does. |

None of those was built.

**The whole comparison stays** for the cases in which the premise may be false, or the state is shared by all homes: a restored disk, a drop under way, a cluster that has not been upgraded, and a sound home that an interrupted
run has left held. The last is a cliff. Such a home may be half mended, with a rescued row at a key that no filter would ask for.

## Figures

Twelve servers with 640 MB each and a gateway shared three cores, on a machine whose load average was 40 to 150. Two servers that shared one ground range were killed. Sixteen clients put new items all over the world. Each figure is one run.

| Build | Items | Lost range | Whole run | From the hold to the end | Puts refused in that time |
|---|---|---|---|---|---|
| 0.4.0 | 1 million | 65,152 | 31.0 s | 14.6 s | 524 of 600 |
| This | 1 million | 69,478 | 24.0 s | 6.6 s | 20 of 297 |
| This | 10 million | 49,974 | 33.7 s | 17.0 s | 4 of 775 |

The shares of refused puts, 6.7% and 0.5%, are those of the lost ground. About 16 s of each run are the survey and the wait for servers that may be cut off. Every item was there afterwards. A run of 0.4.0 with 10 million was stopped before it had finished, when it outgrew the disk space that was set aside for it.

What still grows with the cluster is one read of the homes, spread over their servers, and three small calls to each ground range, eight at a time. A straight line through the two points gives 137 s for 100 million items on these three cores.
The goal of two minutes at that size has not been measured. With more than three cores, the next things to try are more calls at a time, and claiming only the ground that is to be changed.

## Wrong guesses

- *The filter must read a home's pending changes again after its rows.* A read begins with a checkpoint, so both are of one moment.
- *A recovery that has revived nothing has nothing to narrow.* The control range is not marked as revived, so its loss alone first took the whole comparison.
- *A hold that lasts a moment is like a long one.* A reviewing model found that a home's leader could outlive a hold shorter than its tick, and leave an item stuck. Any hold now ends it (66b61680).

## Twelve servers

With twelve servers on three shared cores, bringing back one ground range took 24 s among a million items, and 34 s among ten million.
In the larger run, 0.5% of the puts made during the comparison were refused, which is the lost range's share.
