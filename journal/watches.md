# Watches and fences without a table of members

## The problem

The [feed](change-feed.md) of an area has no moves out of it, so it cannot keep a search's answer current. A watch must tell an enter from an update, and resume through another gateway with nothing lost or repeated.
So whatever tells the two apart must follow from its cursor. The targets were 10,000 watches on a gateway, 20 ms at p99, and 80,000 moves a second against a million fences.

## Who is inside

The options here and in the next three sections were weighed on paper.

| Option | Verdict |
|---|---|
| A table of members for each watch | Another gateway lacks it. Fences would need one of a whole layer. |
| Servers judge | An arrival lacks the old fields, and a departure the new ones. They would also keep the fences. |
| **The client judges each change at its last record** | Chosen. A put waits for its departure, which has the old row. That comes before the acknowledgement anyway. |

Events then follow from the records alone. A cursor is a time, a count of the next nanosecond's events, and how far back the oldest waiting put lies.

**A drop** was one record for each range, which says nothing to a reader without a table. An event `drop` would have been cheap, but a caller that knows only `leave` would keep the items for ever. So a drop of a recorded layer now
records each item. That takes less history than the import did, but comes faster. Dropping a million items on one server took 517 ms so, and 538 ms unrecorded, in one run each.

## What is there at first

| Option | Verdict |
|---|---|
| The feed's snapshot | It asks every home, and waits for checkpoints. |
| Read the ground in key order, between records | A move from the part that has been read to the rest is a false leave. |
| A search, then undo the later records | Old rows are recorded without their values. |
| **A search, then apply the records of its duration** | Chosen. The price is that the answer must fit in memory. It is listed by name, so a cursor within the list is a name. |

The hard case is a move whose put came before the recording began. An ordinary search keeps either copy, so this one keeps both, and the watch waits until one has gone.

## Sharing the reading

One round for all watches is as slow as its slowest range, and one reader for each range leaves a watch to merge several times. So readers are groups that split and merge. A round that has stalled for 250 ms gives up the watches that do not need
the missing ground, and a group joins a larger one that is just behind it. Groups have one set of layers, since a union of layers over a union of ground would ask for what is not recorded.

## The index of fences

A million circles of 20 to 300 m, and 200,000 squares, on two cores of a shared machine:

| | Build, µs a circle | Bytes a circle | Look-up among circles, µs | Among squares |
|---|---|---|---|---|
| S2's `S2CellIndex`, with the same cells | 11.0 | 474 | 6.3, 7.3 | |
| A sorted array of cells | 3.5 | 44 | 4.4, 4.8 | 21.3, 21.7 |
| **With a directory, and a bounding ball beside each entry** | 3.9 | 124 | 2.9, 2.7 | 6.6, 6.2 |

The last two changes were not timed apart. A move takes two look-ups, and with its events 6 to 8 µs of the one thread.

## Figures

All are from a shared machine, through one gateway. In no run of `bench watch` was an event missing or wrong.

| 10,000 watches, 5,000 moves a second | Watch thread, s in the run | p50, p99, ms |
|---|---|---|
| Each round visits every watch; gateway on 2 cores | 16.9, 19.0 | 3.3, 23.3; 3.6, 18.5 |
| Only those with records; 2 busier cores | 8.3 | 3.4, 26.6 |
| The same on 4 cores, beside the peak mix at 36,000 a second in other layers | 11.4 | 2.8, 10.8 |

Most of that time is now their start. Between starts the thread's samples fell from 365 to 19. The gateway's collector paused for up to 21 ms on two cores. The target was not tried at the full peak mix, where the feed itself misses it.

| A million fences, 80,000 moves a second offered, 2.5 events each | Moves saved a second | Lag of events, p99 |
|---|---|---|
| Three servers on 9 cores | about 60,000 | 23.7 s |
| With a cheaper reader in the benchmark | about 60,000 | 21.1 s |
| Servers read 12 blocks of history at once | 48,000; 47,000 | 0.8 s; 1.0 s |
| The same with one server on 3 cores | 51,000 | 2.1 s |

So 80,000 a second was **not reached live**: the writes did not get that far. A reader that keeps up may cost them a fifth, but the builds differed in more than that. The first three rates are worked out from the length of the run.

Matching alone is fast enough. With the writes over, a call that resumed before a million far moves gave their 2.1 million events in 10.9, 9.1 and 8.2 s. That is 92,000 to 122,000 moves a second. Those events were only counted.

### On 32 idle cores

Three runs of 9f5f40d0 on [the busy scene's cluster](../docs/performance.md#the-main-job), with `--duration 15`. The watches ran beside the peak mix at 108,000 a second, and then the fences alone. No call failed, and no event was missing or wrong.

| | The runs, in order |
|---|---|
| Time that the host withheld, s | 3, **261**, 10 |
| 10,000 watches, 5,000 moves a second: their start, s | 11.0, 12.6, 10.9 |
| Event p99, ms | 11.5, 13.3, 10.9 |
| The mix beside them: query p99, ms | 3.1, 8.2, 3.0 |
| Its write p50; p99, ms | 43, 67, 46; 88, 285, 96 |
| A million fences, 80,000 moves a second offered: their start, s | 5.3, 5.8, 5.2 |
| Moves a second | 67,897, 58,692, 68,771 |
| Event p50; p99, s | 0.80, 0.64, 0.63; 1.19, 1.02, 0.88 |

In other runs, without watches, that build's write p50 was 13, 21 and 11 ms. Those had a longer warm-up and did not take turns with these, so the watches are only a suspect.
An event's delay counts from its write's acknowledgement, so slower writes may flatter it.

## What went wrong

- **The benchmark's reader was blamed first** for the lag, since it took a whole core. The cause showed in a log of rounds: under load even an empty one took 60 ms. A server holds 4 MiB of history in memory, a fifth of a second at this rate. Beyond that it read
  one block for each pass of its busy loop.
- The first scenarios passed without the rule that a listing waits for the time of its search. The first round nearly always reaches that far by itself.

## Larger polygons

The limit of 2,000 vertices was there for the worst shapes, whose check is quadratic. Those have many holes, or many long edges close together, which now have limits of their own. Junctions are sought only among vertices near the ring.
With 32,000 vertices, an outline takes 0.15 s and 700 lakes 0.3 s. The worst found, 660 thin holes, takes 0.7 s, or 1.4 s the first time. More would overflow `EdgeTree`'s counts, and each request carries the polygon.

## Left

- One thread reads, matches and lists, and does not read ahead.
- Fences take no conditions, and cannot change under one cursor.
