# The cost and the tail of a write

The targets are a p99 of 15 ms at half capacity, and 12,000 operations of the peak mix for each core. We began at 34 ms, with 89 µs a
move at 35,000 a second.

## Where the time goes

We expected protobuf, and the pending changes that each checkpoint writes again. The profile at 15,000 moves a second is flat:

| Share of a server's CPU | |
|---|---|
| Sending, receiving and waking | 25% |
| Applying entries, mostly cache misses in the two tables | 21% |
| Parsing and writing messages and entries | 9% |
| The log's thread | 8% |
| Checkpoints and merges of runs | 5% |
| Raft, leases, routing and the rest, with no method above 1.5% | 32% |

At such rates nearly every step is an entry of its own, because a millisecond's writes are spread over dozens of ranges. So the cost
of a move falls with the load, and hardly with the pace.

## Pace and syncs

Three servers on 6 cores of a 32-core virtual machine, 2 million items, at a2efd9f. Both constants were switched every 6 s within
one run, so each cell is one window. CPU in µs, then write p50 / p99 in ms.

| Least pace, µs | Between syncs, ms | Mix, 24,000/s | Mix, 36,000/s | Moves, 35,000/s | The same with no disk (tmpfs) |
|---|---|---|---|---|---|
| 0 | 2 | 109: 5.9 / 11.1 | 85: 9.1 / 24 | 87: 8.8 / 25 | 82: 6.8 / 17 |
| 250 | 0 | 129: 3.6 / 10.2 | 96: 7.8 / 22 | 101: 9.3 / 35 | 90: 6.1 / 24 |
| 250 | 1 | 110: 4.4 / 10.4 | 85: 6.8 / 20 | 96: 14 / 147 | 88: 6.4 / 16 |
| 250 | 2 | 103: 5.6 / 10.6 | 88: 9.7 / 27 | 85: 8.8 / 21 | 89: 6.9 / 17 |
| 500 | 1 | 105: 5.6 / 10.6 | 93: 7.9 / 40 | 99: 10 / 42 | 103: 7.3 / 38 |
| 500 | 2 | 94: 6.8 / 12.3 | 83: 9.2 / 25 | 85: 11 / 37 | 82: 9.5 / 22 |
| 1,000 | 2 | 89: 9.9 / 17.3 | 77: 11 / 21 | 82: 28 / 297 | 76: 12 / 27 |

The host took 10 to 15 s of CPU from the two middle runs, and next to none from the others. We suspected the 2 ms between syncs of the
tail. It costs 2 ms at the median and nothing at p99, and saves a fifth of the mix's CPU, so it stays. The pace is 400 µs, between the
two best rows. No setting gives the 83 µs of the second target at 24,000 a second.

The old rule spaced syncs only after a group of three batches. With rounds 500 µs apart, groups stayed below that and a server synced
1,400 times a second. Now any overlap counts, and it syncs 460 times.

## The tail

Each slow write was matched with the stalls that it overlapped, on a busy machine with a shared disk.

| Cause | Found | Done |
|---|---|---|
| Young collections | 10-14 ms on each server every 3-6 s, and a write needs all three. What they copied was pages of notes and the rows awaiting a checkpoint. | Both reuse their arrays, which grow old. Steady pauses are 5-6 ms, and 0.5 MB/s is promoted at 22,000 moves a second. |
| Syncs over 3 ms | Several a second. A third overlap a checkpoint, against 15% by chance. | Nothing. A run with checkpoints 5 s apart was no better, though the host disturbed it. |
| Rounds over 3 ms | In bursts, while the heap grows. Probably the first touch of huge pages; not confirmed. | Nothing |
| The checkpoint's work on the loop | Ticks over 2 ms are rare. | Nothing |

At 22,000 moves a second, with a million items and servers on 4 cores of that busy machine, alternating. The second line includes
that time's changes to the index, the homes and Raft.

| | CPU, µs | p50, ms | p99, ms | Pauses of all three in 19 s, ms | CPU to start and load, s |
|---|---|---|---|---|---|
| f69473f | 97, 83, 93 | 7.4, 6.3, 7.0 | 36, 25, 27 | 503, 339, 237 | 58, 49, 44 |
| ab53b16 | 99, 89, 95 | 6.9, 6.6, 7.0 | 19, 24, 22 | 59, 206, 106 | 55, 43, 38 |

So the tail is shorter but misses its target, and a move is no cheaper. A write takes about ten turns of three loops that are each
mostly busy, and any pause comes on top of that.

With 4,000 moves in flight (`bench peers`, best round, one run each) a move cost 43 µs before and 44 to 51 after. The rounds of one
run differ by more than that, and the compiler is still at work in the early ones.

That gain did not hold at a higher rate. At 35,000 moves a second, 53acccd had a longer tail than f69473f and took up to a seventh more CPU,
in five alternating runs of five ([figures](../docs/performance.md#moves)). We suspected the adaptive pace, but fixing it at 400 µs changed nothing.

## Merges in the tail

Most of that longer tail came from merges. After each run the benchmark undoes its writes, in a burst of about two seconds. A range splits once it has been
hot for half a second, so each burst split some ten ranges, and 37 became 61 to 74. The release split none. The pieces merged 20 s later, inside
the next run's window, and a merge holds up the writes of its right half. One run at 35,000 moves a second, with the range count as the status showed it:

| Second | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|
| Ranges | 74 | 74 | 74 | 74 | 70 | 54 | 40 | 38 |
| p99, ms | 44 | 52 | 53 | 183 | 309 | 186 | 92 | 49 |

All four runs that we watched had that shape. Any user who writes in bursts would meet it too, so we changed the server and left the benchmark alone.
On three servers or fewer, pieces cannot move and a split only spreads the leading. There the load must now last 5 s (29f7b0d). We tried no other length.

| Six runs side by side | Median CPU, µs | Median p50, ms | p99, ms |
|---|---|---|---|
| Before | 85 | 10.4 | 108, 163, 148, 124, 135, 651 |
| After | 80 | 9.4 | 45, 161, 84, 84, 46, 97 |

Three more runs after the change, watched by the second, kept their 37 ranges and had a p99 of 130, 25 and 47 ms.

| Wrong guess | What we saw |
|---|---|
| The adaptive pace | Fixed at 400 µs, p99 was 112, 124 and 143 ms, against 311, 100 and 139. |
| Longer collections, from `SpareArrays` | In one run each, the last 14 pauses of each server took up to 32 ms, against the release's 102. |
| Frugal replication turning on under load | It was on in 0.8% of one server's checks, mostly during stalls. We did not run with it off. |

Three things are open:

- A larger cluster still splits on a burst, since a crowd needs its pieces early, and so still pays for the merges.
- Without merges p99 is still mostly above the release's 44 to 65 ms (112 in its first run after loading). We have not found why.
- `GroundPace` does hold calls back during a stall, up to 1,000 times a second on one server. Whether that lengthens the stall is not measured,
  and neither is the effect of `Bursts` or of the log's wider rule for spacing syncs.

## Inserts

Applying an insert to ground that is out of the cache took 2.8 µs. Walking down to the blocks of 16 steps together (`Descent`) made it
2.5; 32 together was no better. Most of the rest is copying inside the block.

## Packets

Counted in the simulator on 24 servers, a write among others is 2 messages with its client, 2 for its step, and 10.5 batches of
replication, or 6.2 where round trips are dear. Two extras were the home's:

- A home logged finished changes on every tick. They now ride on its next write, and get an entry of their own only after a quiet second.
- A home that has not heard from a range's server for 2 s asks first, which is 2 more. At 400 servers and 200 writes a second each,
  that comes to about a third of the writes, by calculation. It stays: it is what refuses writes within 5 s of a lost majority.

## Not built

- **Sending the step while the home's entry is in flight.** If that entry is then lost, the ground holds an item that no home knows of,
  and a query may have returned it.
- **Direct I/O for the log.** By [storage.md](storage.md) it would save a third of a sync's CPU, which is 2% of a server's.

A leader already replicates while it syncs. Forcing followers to commit by their own sync on one machine changed nothing (162 µs both ways).
