# Following a surge without chasing noise

## The problem

40% of the writes and many searches move into one 500 m cell, or onto one coordinate. The ground there must split and
spread within seconds, over few servers, and merge again afterwards. Most of the work was in not reacting to other things.

## What failed

| Version | What we saw | Change |
|---|---|---|
| a9960b3: the surge term used a server's calm work as of the round's start | On the model, two hot pieces and a cold range swapped servers every round, for ever. Cold work moved free of charge within a round, so the score was no true potential. | The surge term counts only surge work. |
| 479c5fb: rates smoothed over one second | 10 moves as steady traffic warmed up, 17 as it stopped. Ten minutes of large scans made 3,000 moves among under 200 ranges. | Calm work is averaged over a minute. |
| The same | An import of 5 million items looked like a surge: 367 splits and 189 merges for 181 ranges. In another run 234 merges began in one second. | The control range tells servers that an import is flowing. A server takes part in four merges at once. |
| The same: a range was in a surge or not | Under bursty writes in the simulator, small ranges each moved about 50 times in two minutes. | A surge is the work beyond what a range's size explains, and at most 1.7 times its lowest report of the last 3-4.5 s. A range that has moved often rests. |
| 7552fd3: only absolute limits split a range | At 14,000 operations a second the stadium's range stayed at 0.73 of its limit, and was most of a server's work. Its servers stayed at 2.2 times the mean estimate. | The planner asks for a split by load when a piece is too large to place. |
| The same: searches split a range at the quantiles of its items | Those say nothing of where the searches are. | Cuts follow a sample of written keys and search centres. |
| bd21762: a surge's searches counted in full for keeping neighbours together | 37 moves for 5 splits. We guessed that cold neighbours were being dragged along. | They count 15% until the surge has lasted minutes. The guess explained little: the next runs, on one coordinate, made 32 and 38 moves for 6 and 7 splits. |

## Figures

12 servers, 4 million items, 62 ground ranges, 24,000 operations a second of the peak mix, which kept each loop about
half busy. The crowd builds over 10 s, stays until second 70, and takes 40% of both writes and searches. One shared
32-core machine, at a load of 35-60 from other work.

```sh
./meander bench --cluster DIR --items 4000000 --rate 24000 --clients 3 --warmup 15 --duration 125 \
  --stadium=cell --stadium-at 10 --stadium-until 70 --stadium-queries 40 --timeline
```

The p99 is that of the searches at the stadium, in the median second and in the worst.

| Run | Busiest loop / mean, worst sample | Ranges before, at most, after | p99 while it spreads, ms | p99 once settled | Checked, none wrong | Failed |
|---|---|---|---|---|---|---|
| Cell, bd21762 | 1.63 | 62, 67, 62 | 27, 80 | 17, 77 | 22,983 | 0 |
| Point, 0b60a00 | 1.53 | 62, 69, 62 | 14, 106 | 28, 77 | 22,033 | **103,529** |
| Point again | 1.67 | 62, 68, 62 | 22, 55 | 29, 121 | 23,337 | 0 |
| Cell at once, 40% writes, 48 s | 1.71 | 62, 69, not run | 40, 147 | not run | 9,727 | 0 |
| Cell, ef33b78 | 1.58 | 62, 68, 62 | 14, timeout | 27, timeout | 22,887 | **14,739** |
| Cell again, 76 s | not sampled | 62, not sampled, 62 | 10, 28 | 14, 80 | 14,733 | 0 |

Two earlier runs, on the versions in the table above, are left out of it: one was killed part-way with failing
queries, and one at 14,000 operations a second had no failure after its warm-up.

- With the crowd arriving at once, the first split came 5 s after it, and within a second of the range passing its
  limit. `StadiumScenarioTest` holds that to 5 s.
- The range count was back about 25 s after the crowd left.
- The planner's estimate of work peaked at 2.0-2.15 times the mean before the moves, and settled at 1.65-1.9. It leaves
  out fixed costs, so it overstates the imbalance.
- **The latency target is not shown.** Calm p99 on this machine swung between 3 and 56 ms from second to second, which
  is more than the factor of two in question. It needs a quiet machine.
- **Two runs had failed queries**, for 10-15 s each: one 40 s after the crowd had left, with no move in progress, and
  one while pieces were moving. Both times the machine's load rose to about 60, the processor time of all twelve servers
  fell by half, and they refused with "earlier answers have not been read". In a clean run each of the three client
  threads was running or waiting for a core 70-80% of the time. That points at a starved load generator, but does not prove it.
- 70 s of large scans (`bench verify`), which once kept ranges moving, now moves none.
