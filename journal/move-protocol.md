# Moving an item between ranges

## The problem

An item leaves a range that a query has not read yet for one that it has. Each read is linearizable and the item is
still missed. Removing duplicates cures "both", not "neither". MongoDB documents the same loss for documents updated
mid-scan (SERVER-21227), and Tinder's geosharding stranded records when two quick moves landed out of order.

## Options

| Option | Verdict |
|---|---|
| Snapshot reads at a timestamp | Needs bounded clocks or a timestamp service, and queries wait on moves in flight. Set aside. |
| Mark recent movers, and check only those for duplicates | Passed the model, but needs a fourth write step and cannot stream without pinned snapshots. Set aside. |
| A home orders each item's changes; arrive, then depart leaving a note; queries chase notes | Chosen. The usual query is one round trip with no notes. |

An exhaustive model of one item, one query and two changes explored 7.2 million states with no wrong answer, and found a
wrong answer when any one of six rules was dropped (notes, chase, the chase waiting for a replica that is behind, the
floor, ageing notes from completion, completing a step before the next). It had no splits, merges or nearest N; the
simulator covers those.

## What changed when it was built

- **One server's reply is one span.** The first design needed notes between any two ranges. But if a leased replica shows
  a departure, the arrival was complete before it, so any other leased replica read at the same instant shows that too.
  Since placement keeps nearly every search on one server, notes almost never travel.
- **A departure from an empty key leaves no note.** The key can be empty only if an earlier note was forgotten, and then
  the floor already guards it. So a home needs only the old cell (8 bytes), not the old coordinates (16).
- **An arrival that finds a newer version says so.** On paper that was a harmless success. But a deposed home leader would
  then acknowledge version v while its successor had renumbered the change to v', and a write conditional on v would fail.
- **Receipts instead of a table of request ids.** A table costs two more row writes per write on three replicas. A client
  has at most one write of a name in flight, so its last receipt fits in the row that is written anyway. Expiry was the
  hole: a request held up for longer than the retention would apply twice. Making each version exceed its request's stamp
  closes it without trusting any clock: forgetting receipts up to version F means refusing stamps below F.
- **A conflict gets a receipt too.** Otherwise a delayed first attempt of "put if absent" could succeed after its retry
  had been reported as refused.
- **Versions come from a clock that only catches up**, not from the wall clock. With wall clocks, one jump of an hour
  would push floors into the future, and every other home would be refused and renumber for that hour.
- **Pending changes live in the range's meta record**, not in the home's row, so "done" costs no row write.
