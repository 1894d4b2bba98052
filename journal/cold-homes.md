# Homes larger than memory

Homes are hashed, so none is ever cold. When they did not all fit, each write loaded 15 MB to use 38 bytes of it.

## The unit is the row

| Option | Verdict |
|---|---|
| The page of about 900 rows | Ruled out on paper. Neighbours in a hash have nothing in common, so the hit rate is the share in memory whatever the unit. And every run spans all home keys, so a page costs a block of each of some 40. |
| The ground's pages of one disk block | Likewise, with a slab and an index for each 70 rows |
| **The row** | Chosen. The runs' marks rule out the blocks that lack a name, so a row costs about one block and a new name none. |
| The leader logs the row that it has read | Followers would read nothing, which is two of a move's six reads. It adds about 40 bytes to each write's entry, and format 1's logs would still need the other way. Not built. |

A partial home uses the same table as a whole one, and a name that is known to be absent has a row that says so. So there is one way to apply an entry. An import's followers
used to skip their tables, and no longer do.

**No dirty bits.** Each change puts a new version in the row or in a receipt, so a row is clean if it has none above the last durable checkpoint's. Dirty rows never leave, so no
read waits for a checkpoint. A read in progress holds that mark back, which keeps a late result from overwriting a row that has come, changed and gone meanwhile.
`HomeRowsTest` plays a shedding home against a whole one.

Two things change rows without a version: clearing a dropped layer, and a recovery's mending. They load the home whole, and it stays until the next checkpoint. So does a split.

The delete of an expired item leaves a row with no receipt, which the sweep took away at once. In a partial home the disk's older row would then have shown through. A row now stays
until its own version is forgotten and durable.

## What needs all rows

| Need | How |
|---|---|
| Counts of layers | One read of the home, in the background, plus the changes since. Kept from then on. Putting them in the replica's record would have written every layer at each checkpoint. |
| Expiry | The home keeps a bound on the deadlines outside memory. When that nears, its leader reads through it and brings in the rows that are due within 10 s. With deadlines spread evenly that is one reading every 8 s. An index by deadline would cost a second row for each such write. |
| Rows of deleted items | The same patrol, by version. After a start nothing is known, so each partial home is read once. |

Homes keep up to half of the memory while the ground can give, since their byte saves more reads. That half was not tuned.

## Measured

`ITEMS=4000000 bench/measure homes` at e623179, with switches for the import's variants that are in no commit, on a quiet 32-core machine; one run. Cold is 57 MB of memory for 240 MB of homes and more of ground, with the runs kept out of the
page cache, from 8 s after a restart. No write failed.

| Moves a second | In memory, p50 and p99 | Cold | Servers' CPU for a move, µs |
|---|---|---|---|
| 2,000 | 5.0, 13.6 ms | 8.3, 18.4 ms | 1,140 and 2,607 |
| 10,000 | 5.3, 17.5 ms | 60, 157 ms | 251 and 922 |

At 10,000 the three servers ask one shared disk for about 60,000 blocks a second. We did not find out whether the disk or the ground's waiting for each entry in turn is the limit.
On a machine with a load average of 75, the same two rates gave 79 ms and refusals. With the runs in the page cache, 2,000 a second took 6.8 ms against 6.7.

In the simulator, 700 seeds with every server at 1 MB passed; 674 of them read single home rows. With the floor for rows lowered from 128 KB to 16 KB, which no setting allows,
30 of 400 seeds failed for want of progress on the ground, and none gave a wrong answer.
