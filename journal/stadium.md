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

| | Cell (bd21762) | Point (0b60a00) | Point again | Cell at once, 40% writes |
|---|---|---|---|---|
| Busiest loop's processor time / mean, worst sample | 1.63 | 1.53 | 1.67 | 1.71 |
| Ground ranges before, at most, after | 62, 67, 62 | 62, 69, 62 | 62, 68, 62 | 62, 69, not run |
| Stadium p99 while it spreads, ms: median second, worst | 27, 80 | 14, 106 | 22, 55 | 40, 147 |
| The same once settled | 17, 77 | 28, 77 | 29, 121 | 49, 60 (3 s only) |
| Answers checked, wrong | 22,983, 0 | 22,033, 0 | 23,337, 0 | 9,727, 0 |
| Failed operations | 0 | **103,529** | 0 | 0 |

- With the crowd arriving at once, the first split came 5 s after it, and within a second of the range passing its
  limit. `StadiumScenarioTest` holds that to 5 s.
- The range count was back about 25 s after the crowd left.
- The planner's estimate of work peaked at 2.0-2.15 times the mean before the moves, and settled at 1.65-1.9. It leaves
  out fixed costs, so it overstates the imbalance.
- **The latency target is not shown.** Calm p99 on this machine swung between 3 and 56 ms from second to second, which
  is more than the factor of two in question. It needs a quiet machine.
- **The failed queries** began about 40 s after the crowd had left, with no split or move in progress, as the machine's
  load reached 62. The load generator fell behind, the servers' processor time fell, and the errors were "earlier
  answers have not been read" and "replies do not reach back to the start of the search". That points at a starved
  client that does not recover, but the cause was not established.
