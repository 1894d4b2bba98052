# Dropping a layer by range

The cut for each home, which is chosen here, was later replaced by [one cut](one-cut.md).

Deleting a layer by ordinary writes took 155 s for 10 million items, with query p99 at 1.7 times calm. The aim was 10 s and 1.5 times.

## The roofline

Ten million items are 60 million rows: one on the ground and one in a home, three times over. A row costs a checkpoint 1.3 µs, so on three
servers even bare deletes with no protocol are 26 s of each one's CPU. Nothing that writes a tombstone for each row can reach 10 s.

## Options

| Option | Verdict |
|---|---|
| Bigger batches of deletes | Ruled out by the roofline. |
| Close the layer to writes, and then erase it everywhere | Simple, but one range without a majority would stop that layer's writes on healthy ground for as long as it lasts. |
| One version for the whole cluster, under which all is dead | It must be above every home's, so it takes two rounds, or a guess at the future. Between them a patch can take an item from under it to above it, while its base is erased. |
| A generation of the layer in every row | Bytes for items that are never dropped. |
| A cut for each home, all of which are sent to the ground | Chosen. Each item dies at one point in its own home's order, so the old arguments apply. Only rows newer than the lowest cut need their name hashed. |

On the disk, I first planned a tombstone in each range's meta, by which loads would filter until a background job had deleted the rows. It
needed a span, or a merge in mid-drop would make replicas differ, and every reader of rows would have had to know of it. A run could already
erase a span in older runs, so it now can also *cull* the names with one prefix. No state above the store remembers a drop.

## What the design had to answer

- **A put between the cut and the erase.** If the home forgot the row at the cut, the put would not depart from the old place, and searches would
  find the old copy after the new one was acknowledged. So the row stays until the ground is clean.
- **Changes in flight.** I hoped not to wait for them, and to turn any that the ground refused into deletes. That fails for a patch whose base is
  erased and whose destination is not yet: nothing there stops a deposed leader's late copy. So the cut waits until they are logged as done.
- **A floor renumbers a change**, which would lift it over the cut. That one does become a delete, as the floor stops late copies.
- **Receipts.** Keeping them all makes a drop just after an import rewrite every row. Dropping them all made a retry after a mere change of
  leader end as unknown. Those of the last 2 s stay, and older stamps are refused.
- **A late request** must not drop the layer again. A drop gets a stamp first, and homes refuse it as they would a write.
- **Who drives.** A client could have, but then the ground must trust its versions, and a client that dies leaves homes and ground apart. The leader of one
  home drives, saves nothing, and is reminded by any home whose cut is open. It stops when a recovery holds its home.

A small layer now costs an entry in every range, where it used to cost a scan of every home's names. On three idle servers that is 50 ms.
Keeping the old walk for small layers would have spared cold ground from being read, at the price of two mechanisms.

## Figures

Three servers with 12 million items, beside 50,000 operations a second (`bench/measure upkeep`), one run each. The first had 18 cores and the second 9.

| | Drop, s | Query p99, ms | Write p99, ms | Failed calls |
|---|---|---|---|---|
| Three homes cleared at a time | 3.9 | 8.5; its calm window, just after the import, had 34 | 1,245 | 169 |
| One at a time, with a rest as long as each took | 6.6 | 9.7, against 6.5 in calm | 373 | 2 writes, refused by a ground range |

Expiry beside the same mix took write p99 to 285 and 473 ms. A server starts its deletes in bursts, once a tick, which is the likely cause; it was not looked into.

Clearing a home takes 76 to 94 ns a row while its receipts are still there, and erasing the ground 12 ns (profiles of 3 million rows on a busy machine).

A first run on the shared machine gave the servers heaps of 3 GB, too little for the rows. Calls failed before the drop began, the drop took
12.7 s, and half of the items that should have expired were still there at the end. Its logs were not kept, and it was not repeated.

## Left

- A home is cleared in one piece of work, which holds up its servers' loops for tens of milliseconds.
- A drop reads all cold ranges, also those that have nothing of the layer.
