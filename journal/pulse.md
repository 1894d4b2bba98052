# One pulse for all servers' writes

## The problem

At 35,000 moves a second three loops were over 80% busy, though they can carry twice that. Each server made about 6,000 rounds and 18,000 entries a
second: nearly every step was an entry of its own, with an append, an acknowledgement, a notice and a report for each follower.
[Spacing rounds and syncs](write-path.md#pace-and-syncs) saved CPU only by adding a wait to each of a write's eight turns, since each server kept its own time.

## The idea

Wait once for each log, and let everything after that run at once. If all leaders propose at the same moments, a server's own entries
and its peers' reach its disk together. One sync covers them, and the replies travel as a few large batches with no further spacing.

The servers already share a clock. Versions come from one that catches up with every message, so it agrees to within a one-way trip. Nothing's
safety rests on it: a server that is out of step only syncs more often.

## Options

Three servers on 6 cores of a busy 32-core virtual machine, 2 million items, on f133400 with throw-away switches. The options took turns of 230 ms
within one run, so the machine's noise fell on all alike. Figures are one server's: its loop and log thread as a share of a core, and the time from
a write's arrival to its answer.

35,000 moves a second. All but the first row put a range's steps from all homes into one entry.

| Homes propose | Ground proposes | Rounds and syncs | CPU, % | Entries a second | Syncs a second | p50, ms |
|---|---|---|---|---|---|---|
| At once | At once | Spaced | 86 | 17,700 | 1,030 | 4.6 |
| At once | Each round | Spaced | 86 | 16,300 | 980 | 5.3 |
| Every 2 ms | Each round | Spaced | 78 | 10,300 | 960 | 5.3 |
| Every 2 ms | Each round | Free | 90 | 10,100 | 2,630 | 3.7 |
| At once | Every 2 ms | Spaced | 84 | 11,300 | 870 | 6.5 |
| **Every 2 ms** | **Every 2 ms** | **Free** | 75 | 6,500 | 1,010 | 4.9 |

Either half alone gains little. With both, a server still synced twice a pulse, for its own entries and then for its peers'. So a crowded log
waits 0.2 ms before a sync; 0.35 was no better. With that, and rounds 150 µs apart, one run a column, as CPU % and p50 / p99 in ms:

| Period | Moves, 35,000/s | Moves, 70,000/s | Peak mix, 24,000/s |
|---|---|---|---|
| None, as before | 86: 3.5 / 11.7 | 96: 8.0 / 32.7 | 55: 5.2 / 9.6 |
| 1.5 ms | 73: 4.0 / 10.6 | 90: 6.7 / 20.3 | 59: 3.4 / 13.6 |
| **2 ms** | 65: 4.8 / 14.9 | 88: 6.7 / 15.8 | 55: 4.2 / 7.8 |
| 2.5 ms, waiting 0.3 | 62: 5.8 / 12.6 | 86: 8.5 / 21.6 | 50: 5.2 / 8.6 |
| 2 ms, with rounds spaced as before | 66: 4.7 / 9.6 | 87: 7.1 / 25.2 | 60: 5.4 / 11.9 |

The p99s come from a few seconds each, and are mostly chance. We chose 2 ms: 1.5 costs the peak mix more CPU than before, and 2.5 makes its writes no quicker. **It costs
about 1 ms at the median at 35,000 moves a second, and saves the peak mix no CPU.** A period of 4 ms saved the mix 18%, for writes of 7.6 ms rather than 5.0.

The least pace of rounds, and the two rules that shortened the spacing by bytes, are gone.

## As shipped

`bench/measure` in alternation, with the servers on 6 cores and the load on 2. The machine's other cores and its disk were overloaded, and it ran slower than above.
cd6acf3 also has [the gentler deletion of runs](write-path.md#deleting-runs) and a smaller share of the loop for rounds.

| Load | Commit | Server µs | Write p50, ms | Write p99, ms |
|---|---|---|---|---|
| 35,000 moves a second | f133400 | 95, 88; 93, 86; 97, 92 | 8.9, 7.3; 7.7, 8.6; 9.0, 10.8 | 52, 20; 33, 23; 46, 45 |
| | cd6acf3 | 83, 75; 85, 81; 84, 72 | 6.4, 7.4; 8.0, 8.5; 9.1, 8.7 | 16, 23; 21, 37; 26, 66 |
| 70,000 | f133400 | 51 | 48 | 124 |
| | cd6acf3 | 49 | 35 | 157 |
| Peak mix, 24,000 | f133400 | 92; 93 | 6.9; 6.4 | 29; 133 |
| | cd6acf3 | 86; 95 | 5.0; 5.5 | 94; 128 |

So a move costs an eighth less, and **the p99 of 15 ms is missed in all these runs**. It was met, at 11 and 13 ms, in two windows while the machine was quicker. The
mix's runs show little: in three of four, query p99 was over 250 ms, and 28 calls failed as overloaded at f133400 and 7,511 at cd6acf3. We did not record whether the client or a server refused them.

## When it is off

- **With few overlaps.** A rate alone would catch a lone writer on a fast disk, slow it, and let it go again. So the pulse counts proposals that meet
  another, and starts at one for every two pulses.
- **Where rounds are 2 ms or more apart.** They gather as much by themselves. In `sim/simulate surge SEED 24 4000 300 2`, seeds 1 to 3, the calm write p99 is 87-90 ms
  against 86-108 before, with servers equally busy.

Threads that each put one item at a time, as puts a second, in two alternating runs on an overloaded machine:

| Threads | 1 | 2 | 4 | 8 | 32 | 256 |
|---|---|---|---|---|---|---|
| f133400 | 418, 353 | 492, 408 | 878, 721 | 1,467, 1,306 | 4,928, 4,627 | 23,795, 22,258 |
| 0dd7477 | 500, 557 | 766, 669 | 943, 874 | 1,724, 1,464 | 6,245, 5,476 | **21,552, 21,185** |

It has not run on separate machines. With a round trip of 1 to 2 ms, or a slow disk, a log takes more than one pulse, and the ground's wait of up to
2 ms comes on top.
