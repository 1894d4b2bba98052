# A search chased a fast-moving item without end

## Found by

A model testing searches.

## How it showed

With a client 80 ms away and five items moving every 20 ms, a search of two pages failed after 47 s. At 30 ms it was still running after 100 s, with a
timeout of 10 s. No fault was needed.

## Cause

The chase followed one note for each round trip, so it fell ever further behind an item that moved more often. Each hop counted as progress, and
renewed the timeout.

## Fix

A fetch that finds its key empty goes to the item's *last* note in that range, and on through the server's other leased ranges (`Pursuit`). That was
the finder's proposal, and old clients gain from it too. It is not enough: an item that goes to and fro between two servers, to a new key each time,
has always just left, and the ground has no index by name.

Three cures were weighed. Notes that carry the whole row need no chase, but would hold 30 s of values, on disk too. Asking the home breaks the promise
that a query needs none. A fetch that waits for the item's next arrival needs parked requests between threads. We took a fourth: a server keeps, in
memory only, the rows that left a key within 2 s of coming (`Departures`), and gives that row beside the note.

The first idea was that the chase may always take that row. It may not. Windows reach back before the query, so a note can be older than a delete or a
change of fields that was acknowledged before the query began. But once a leased replica has named the item's last note in its range, any later
departure from there came after the query began. So the chase takes such a row on its second visit to a range, and ends in at most one round trip more
than the area has ranges. The model of a move got a focus and a rule for this, and finds the stale answer without the rule.

A hop no longer renews the timeout. If a server has lost the row, as when fast movers have large values, the chase goes on from the last note, and may
end at the timeout with an error that names the item.

## Cost

4 to 32 MB of each server's heap, and a cache entry for each move of an item that had stayed under 2 s. A reply may carry a row that its client cannot
use. Two new fields in a fetch's reply, which old clients ignore.

## Test

`FastMoverScenarioTest`, all of whose cases fail without the fix; `MovingItemsTest.aRowThatHasLeftCountsOnlyInARangeThatTheChaseHasSearchedBefore` and
`hopsDoNotPutOffTheTimeout`; `MoveModelTest`.
