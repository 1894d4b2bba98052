# Stored shapes

"Which shapes contain this point" must ask one server, however large the shapes are. So each ground range holds a piece of every shape that reaches it, and one write changes rows in up to thousands of ranges.
Before, a write touched two at most.

## Further rows of a write

An index by field would also keep rows of an item in other ranges, so the designs were weighed for both. Only the last was built.

| Design | Why not |
|---|---|
| Entries written ahead, which the reader checks against the item | A lookup would ask the range of each shape that it meets, and fail when that is down. For an index by field, whose reader fetches the items anyway, it remains the cheaper design. |
| The home lists the pieces, and rolls arrivals and departures forward | Each home's row would grow for a feature that few items use, and every split would outdate the list. |
| Pieces as hidden items, each at one key | After a split, one half would lack the piece. |
| **Pieces first, the item last. The old row is the list of what to remove.** | |

The home logs a change as ever. The ground refuses a step that would store or discard a shape's row, unless the step says that the pieces are done. On that refusal the home reads the old row, puts the new pieces,
then tombstones over the old cover, and sends the step again. A new leader starts over: while the old row is there it says what to remove, and once it is gone, all was done.

So deletes, expiry, patches, restores and a plain put over a shape needed no code of their own, and the calm path of a write knows nothing of shapes. The price is a refused step for each write of a shape,
and that a change of one field rewrites every piece. Index entries could hang on the same refusal, but nothing general has been taken out for them.

## Smaller decisions

- **The outline is the end of the value**, and a reserved attribute has its length. Logs, history, scans and recovery carry it unchanged. Searches must strip it, so those that meet a shape leave their fast path.
- **A split cuts the pieces that straddle it.** A piece has a span of leaf cells, and at each leaf the higher version wins.
- **Late pieces.** A tombstone stops them, and when it is forgotten a floor rises. Items that meet a floor get a new version, but a shape that takes longer to spread than floors take to rise would never finish.
  So the refusal carries a ticket. The home confirms that it still leads, and repeats the piece with the ticket, which holds while the floor is unchanged.
- **The home tiles the outline,** beside its loop. A client's tiles would have to be checked, which costs as much, and a new leader needs them again. A small shape takes about 50 µs.
- **`recover` makes all pieces anew** while it holds the homes. The first plan wrote each shape again by an empty patch, which would have changed versions.

## What the simulator found

A watch carried the geometry. A home that had lost its lead failed on the answer to an `inside`. The ground refused a deletion by `recover`, which lacked the mark that the pieces are done.

A gateway's patch of position, value, time to live and geometry at once overran the write fence's list of parts, and stopped the home's servers. The two features had been written side by side.

## The cost of a lookup

The aim was a fifth of PostGIS's server CPU. **It was missed: a lookup takes [about a third](../docs/performance.md#shapes-routes-and-lookups).**

The first table of cells was a `HashMap` of lists. Pipelined lookups took 26 to 28 µs, of which 41% was that table and the test of the edges, mostly waiting for memory. Open addressing, and an entry for each cell that holds all
that a test reads, brought that to 18 to 24 µs and 28%. Both runs had a profiler attached. The kernel's sends, receives and waits are now 46%, so the rest of the way lies in fewer packets.

The first data set was a wrong guess: with one zone at every item of the bench's cities, a point lay in 453 zones. Meander then took 720 to 920 µs and PostGIS 1,960 to 2,120. PostGIS was tried only with pieces of 32 vertices.

## At size

Single runs of real processes on a machine with more work than cores. JTS judged the answers.

| | Result |
|---|---|
| An outline of 32,000 vertices over a third to two thirds of the ground of six servers with 4,649 ranges | 12 puts took 0.9 to 4.0 s, and 4 deletes 1.0 to 2.0. One server was killed during the last four. Of 320,000 lookups one differed: 2 cm from an edge, where S2's own loop agrees with Meander. |
| A million shapes of 4 to 16 vertices on three servers | Loaded in 96 s, and 1.7 GB of each heap. 100,000 lookups agreed, and again after all three were killed. A drop took 11 s, and left no piece. |

A split or a drop handles all of a range's pieces in one turn of the loop. With 70,000 pieces or so that took up to 0.8 s of CPU. One pass over the table, in place of a removal for each cell, left 0.1 to 0.6 s in a smaller run.
The cure would be to count pieces in a range's size, so that it splits sooner. That was not built.
