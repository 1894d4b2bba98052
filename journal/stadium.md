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

## Spreading made it worse

On 46 one-core machines at 25,000 operations a second, the stadium's servers refused queries for 100 s. We suspected
that heat left out the cost of sending, and that pages of 28 MB answers crowded out small searches. To get a surge larger
than three servers on one machine, we sent 80% of both queries and writes to the cell, and held it for about 30 s.

| Version, one run each | Failed queries | Refused writes | Stadium p99 |
|---|---|---|---|
| 91395f0 | 161,839 | 23,036 | time-out |
| Later pages give way, large answers are refused first, bytes count as heat | 202,013 | 27,722 | time-out |
| And notes are tested for layer and place before they are decoded | 1,058 | 473 | 206 ms |
| And pages of notes are skipped by layer; a sole reply's window leaves out its wait | 3,603 | 583 | 766 ms |
| And hot ranges split twice as many ways (c49b974) | 559 | 120 | 237 ms |

**Our guess was wrong.** Failures grew tenfold once the pieces *had* spread. A search that needs two servers needs
notes, and each server decoded every note of the crowd in the window before it looked at the layer. The window grows with
the wait, so the queue fed itself. After the first fix notes were still 28% of a hot loop's samples, and after the second 10%.
The last three rows differ by less than single runs may. The 46 machines have not been run again.

What remains falls mostly in the four seconds around the first moves. Hot pieces split again before they moved, so
pieces now start at a third of the limit. That brought the first move from 6 s after the first split to 4 s.
[saturated-surge.md](saturated-surge.md) has what came next.

## Figures of the first version

12 servers on 16 cores and 5 clients on 6 more, of a 32-core machine that had other work. 4 million items. A ramp
held p99 near 5 ms up to 92,000 operations a second and then collapsed, perhaps in the clients, so half capacity is taken as
45,000. The crowd builds from second 5 to 15, and takes 40% of the writes and 20% of the queries.

```sh
./meander bench --cluster DIR --items 4000000 --rate 45000 --clients 5 --warmup 25 --duration 100 \
  --stadium=cell --stadium-until 50 --timeline
```

The p99 is that of the searches at the stadium, second by second. "Settled" is the median of the crowd's last 15 s.
No checked answer was wrong.

| Run | Failed queries | Settled p99, ms | Worst second | Seconds over twice settled | Busiest / mean, worst |
|---|---|---|---|---|---|
| Cell, 91395f0 | 0 | 4.0 | 9.3 | 2 of 40 | 1.87 |
| Point, 91395f0, straight after | **5,235** | 2.8 | time-out | 7 of 40 | 1.78 |
| Point, pages and bytes only, 20 s | 0 | about 2.5 | 19.7 | 1 of 13 | 1.97 |
| Cell, c49b974, machine busy | 0 | 10.4 | 24.8 | 3 of 45 | 2.05 |
| Point, c49b974, straight after | 0 | 3.1 | 7.3 | 1 of 45 | 2.04 |
| Cell, 14c8425 | 0 | 5.0 | 7.6 | 0 of 45 | 1.93 |
| Point, 14c8425, straight after | **13,249** | 3.6 | time-out | 6 of 45 | 1.97 |
| Cell, 14c8425, 24 s | 0 | 5.9 | 16.1 | 3 of 19 | 1.92 |
| Point, 14c8425, straight after, 25 s, profiled | 0 | 7.0 | 43 | 3 of 20 | 1.89 |

- In the two runs with a tail, ranges went 75, 81, 75 and 78, 82, 76. The extra ones were gone about 23 s after the crowd left.
- 14c8425 narrowed the surge band from 35% to 20%. In the cell that raised the servers a search touches from 1.03 to 1.05-1.10.
- "Busiest" is the planner's estimate, which leaves out fixed costs.
- The failures came from merges under the returning crowd: see [unhindered-searches.md](unhindered-searches.md).
- With the crowd arriving at once, an earlier version's first split came within a second of the range passing its limit.
  `StadiumScenarioTest` holds that to 5 s.
- At a machine load of 35-60, calm p99 swung between 3 and 56 ms, and two of six runs had failed queries (14,739 and
  103,529). We blamed a starved load generator, without proof.

## Overload

Three servers on one core, 200,000 items, the peak mix, 8 s a run, on servers that were still warming up.

| Offered | Successes a second, 91395f0 | c49b974 | Items in a mean answer, c49b974 |
|---|---|---|---|
| 20,000 | 16,254 | 18,364 | 138 |
| 24,000 | 16,879 | 19,841 | 117 |
| 60,000 | 19,391 | 25,394 | 42 |
| 72,000 | | 24,325 | 30 |
| 24,000 again | | 22,864 | 154 |

The compiler shared the core, so capacity rose through the runs; at best it was about 23,000. At three times that, successes
stay above it. That count flatters, since large answers are shed first: in items returned, under a quarter remains.
