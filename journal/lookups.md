# Lookups by field

Finding a rider's bikes took a search of the whole world, which asks every ground range: 20,000 at full size. A lookup had to ask a few servers, stay exact through faults, and leave moves as cheap as they were.
The rules and their argument are in the notes of the package `home.index`. This entry has the choices.

## Where entries live

| Design | Why not |
|---|---|
| A third kind of range | Placement, splits, memory, copies and recovery would each need a case for it. |
| Rows in the homes | Homes split by equal widths of an even hash, so one frequent value would overload one. |
| Rows beside the items, like the pieces of shapes | Pieces have a table of their own, count towards no split, and cannot be paged from the disk. |
| Whole items in a hidden layer, each with a home | Two commits and a home's row for each entry, and every count by the homes would have to leave them out. |
| **Rows of the ground without a home, in a hidden layer** | |

An entry is a tiny item at a made-up place, so the ground's splits, merges, leases, pages and drops serve it unchanged, and a frequent value is a pile. The price is that whatever reads all layers must skip entries:
searches, scans, the history and recovery, about a line each. All entries lie in one patch of ocean, so only ranges there hold any.

## How a home learns that a value has changed

A home does not know an item's fields, and most writes are moves that repeat them.

| Design | Why not |
|---|---|
| Always write the entry ahead of the item, and sweep stale ones | Every put that repeats its value pays a commit. The sweeper also races with a write that brings the old value back. |
| A digest of the values in the home's row | A new column in the home's table, on its disk and in recovery, and the old value must still be read to remove its entry. |
| Ask the ground before every put | A round trip for each move. |
| **The step names the new values, and the ground refuses it if the old row differs** | |

The first plan was the sweeper. It turned out not to be needed. If the old entry is removed before the old row goes, that row is a durable list of what to remove, as it is for shapes. Then only the item's home touches its
entries, one change at a time, and the race is gone. The reader still tests each item, so a stale entry is harmless. One should be left only by a put that faults delay. The simulator found 1 among over 10,000 entries, in a run with faults, and it was not traced.

A move to another range arrives where the old row is not. So the guard is tested at the departure, and no move pays for a further message. Entries could then not take part in the renumbering of a change that meets a floor,
since the item may have arrived already. That showed that they need no floors at all.

## Building

Each home lists its own items, asks the ground for the fields of each one's latest version, and puts the entry under that version. The plan was to take each name's turn among its writes, for fear that a busy item would starve the build.
But the question follows the change's step on the same link, and the next change needs a commit first, so a retry soon succeeds. The build therefore has no hook in a write. It logs nothing at the home, and a new leader starts over.
The phases reuse the rounds of a drop.

After a recovery every index is built anew. Mending one would need a comparison of entries with items, in a command that is already the largest part of the servers.

## What the first reader cost

It got every item through its home, and asked a home whether the index was still open. That is about a dozen requests for five items, and each question to a home takes a round of heartbeats. Two changes removed the homes:

- An entry has a **hint**, the item's cell when it got the value. Most stored items never move. A client that finds most hints of an index wrong uses them only in one lookup of sixteen.
- The **ground of the entries** has the table of indexes, and refuses a read of one that is not open. A merge takes the later table.

| Five items among a million, µs of CPU | Servers | Client |
|---|---|---|
| Through the homes, two rounds of 2 s | 1,110, 502 | 806, 310 |
| With both changes, three rounds of 4 s | 187, 184, 174 | 187, 193, 182 |
| PostgreSQL's B-tree, beside the latter | 38, 44, 43 | 13, 15, 14 |

The first run was still warming up, so it overstates the gain. The two changes were not timed apart. **PostgreSQL takes a quarter of the servers' CPU.** It answers one request from one process, where a lookup sends one for the entries and
one to each server of its results, with their witnesses, and none of them is a flat frame. The next steps would be flat frames for both, and letting the server of the entries add the items that it holds. No profile has been taken.

With 1,000 items to a value there is only a cold round: 7.8 ms against PostgreSQL's 2.8. Items that have moved since they got their value were not timed.

## What writes cost

Batches of puts on three servers, in µs of all servers' CPU for each, in the three rounds above.

| | |
|---|---|
| A move before the index is built | 140, 136, 115 |
| A move with the index | 100, 94, 87 |
| A put that changes the value | 317, 268, 257 |

An index cannot make a move cheaper. The first row directly follows the removal of the last round's index, whose erasing and merging it probably pays for. So these runs show no cost of the guard, but cannot bound a small one.
A layer without an index pays a test of an empty map and of a flag, and that was not timed against the build before.

## What went wrong

- A recovery took a step from a lost range's log, and sent it again with its guard. The ground refused it, and the recovery took that for done, so home and ground disagreed. One seed in 60 showed it, as a build that never ended. A recovery now clears guards.
- At first a write that needed a lost range of entries was logged, and waited. Inserts would have piled up until their homes refused all layers. A home now checks those ranges first whenever it knows the old fields, and asks for them once an entry has waited a second.
- Two mutations passed at first. A later write of the same item had removed the stale entry that one leaves, and only a patch that crosses ranges makes a build's question miss.
- The simulator excused every lookup that found no index, so one that vanished would have passed. It now knows which have been built and not removed.
