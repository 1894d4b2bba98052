# The release runs of 0.7.0

Five comparisons ran, each on a fresh machine of 32 cores, with two builds in turns and three runs of each. All 30 runs are here or in [performance](../docs/performance.md). No checked answer was wrong.
A run from which the host withheld over a minute is spoilt, and 16 were. Only the busy scene ran on the final code. The dense scene and a restart of all did not fit.

## Did writes get slower?

The busy scene ran twice at 108,000 on each cluster. **All six runs are spoilt.** No call failed.

| Build | Withheld, s | Write p50, ms | Write p99, ms | Mean sync, ms | Query p99, ms | Server µs |
|---|---|---|---|---|---|---|
| 02ec3be3 | 418 | 18; 65 | 46; 299 | 1.2; 2.4 | 5.1; 40 | 107; 90 |
| 30bf7da5 | 522 | 34; 18 | 89; 40 | 2.0; 1.3 | 9.5; 5.3 | 94; 90 |
| 02ec3be3 | 290 | 11; 14 | 30; 68 | 0.8; 1.1 | 3.4; 7.6 | 106; 99 |
| 30bf7da5 | 669 | 50; 49 | 207; 301 | 2.4; 3.4 | 15; 45 | 101; 83 |
| 02ec3be3 | 184 | 10; 15 | 32; 47 | 0.7; 1.1 | 2.6; 4.8 | 107; 97 |
| 30bf7da5 | 271 | 26; 18 | 57; 41 | 1.6; 1.2 | 6.2; 5.1 | 97; 94 |

The median follows the time of a sync in both builds, so this decided nothing. G1 paused each server about every 2 s, for 11 to 26 ms, which is too little to move a median. [Clusters side by side](what-the-cache-cost.md) then found the cause.

## Overload

24 servers have heaps of 700 MB, 2.4 million items with UUIDs and `range.max-items=5000`. Each zone has four cores. Six processes of eight clients share the other 20, with a timeout of 10 s. The load rises to 45,500 a second in 40 s.
Then each scene starts fresh clients, warms them for 15 s, and watches for 12 s after the event. The scenes follow each other on the same servers:

1. 175,000 calls a second for 20 s, of which the last 15 count, and then 35,000.
2. At 45,500, a zone is killed, and started again after 20 s.
3. At 45,500, all servers are stopped for 8 s. To save time, only 0a7202a0 ran this.

`bench/measure overload many load:2.5 zone pause:8` differs: it keeps one load throughout, its events last 15 s, and its zone dies at half of `CAPACITY`.

| Build | Withheld, s | Goodput in the overload | Failed after it | Failing, s | Goodput without the zone | Failed after its return |
|---|---|---|---|---|---|---|
| 7775044c | 393 | 41,435 | 17,274 | 4 | 30,850 | 115,318 |
| f12d8a96 | 300 | 41,931 | 81,948 | 12+ | 26,507 | 245,767 |
| 7775044c | 231 | 48,540 | 16,304 | 4 | 41,620 | 130,826 |
| f12d8a96 | 574 | 38,561 | 129,831 | 12+ | 20,898 | 313,263 |
| 7775044c | 538 | 42,471 | 24,948 | 10+ | 28,717 | 160,235 |
| f12d8a96 | 606 | 41,174 | 104,596 | 12+ | 21,857 | 291,558 |
| On another machine: 0.6.0 | 38 | 13,916 | 172,771 | 12+ | 33,372 | 154,187 |
| 0a7202a0 | 5 | 48,782 | 16,535 | 4 | 34,148 | 138,552 |
| 0.6.0 | 19 | 21,556 | 92,016 | 12+ | 34,367 | 55,591 |
| 0a7202a0 | 5 | 55,523 | 14,902 | 3 | 35,388 | 187,958 |
| 0.6.0 | 5 | 3,716 | 165,614 | 12+ | 40,204 | 46,051 |
| 0a7202a0 | 6 | 52,510 | 18,737 | 4 | 36,089 | 146,771 |

In all twelve, calls still failed 12 s after the zone's return. After the pause, 49,590, 23,662 and 30,330 failed.

**0.7.0 does not collapse in an overload, but a returning zone cost it more calls than 0.6.0 in two pairs of three.** Why is not known.

### Did the cache and G1 cost goodput?

The first six runs asked that, and all are spoilt. Goodput was about the same, so the 72,000 to 77,000 that 7775044c once carried needs a quiet host or warmer servers. But f12d8a96 recovered worse in every pair.
The older build starts and loads more slowly, so its compilers had 20 to 45 s longer. [The compiler's priority](short-handed-ranges.md) was cleared in a smaller setting, and G1 and the cache were not told apart.
On a quiet machine, with later changes to the client, the slow recovery from the overload did not show. Which of those two ended it is not known.

## What the performance page leaves out

| Thin, and the stadium | 0.6.0 | 6e2f3a0b |
|---|---|---|
| Thin: write p99, ms | 29, 25, 17 | 24, 19, 23 |
| Stadium: p99 of all queries, ms | 4.4, 4.4, 4.0 | 5.2, 4.8, 4.9 |
| Server µs | 377, 387, 378 | 399, 403, 394 |
| Client µs | 69, 70, 70 | 63, 62, 62 |
| Replicas moved | 19, 23, 11 | 27, 22, 22 |

The run in which 11,174 calls failed lost only 2 s to its host. Its write p99.9 was the timeout, and its causes were not kept. That build came before [the change to profiling](what-the-cache-cost.md), which has not been timed in these scenes.

| Busy, 6d4f239f | 300,000 | 340,000 |
|---|---|---|
| Failed calls | 186,627, 0, 0 | 1,221,075, 756,173, 795,296 |
| Query p50, ms | 15, 2.0, 1.9 | 62, 39, 38 |
| Write p50, ms | 101, 51, 48 | 183, 105, 104 |
| Server µs | 53, 52, 52 | 57, 54, 55 |
