# A crowd that stays whole

## The problem

At the stadium, 32,000 writes a second gather in one cell. A search of 1 km there asked 7 to 10 servers, replicas still moved 50 s after the crowd had stopped growing, and a write took 30 to 50 ms where a thin one took 8.
Writes had become cheaper since the planner's costs were set. We guessed that the rests between a home's calls were the wait.

## What an idle machine showed

24 servers shared 24 cores and one disk, with 12 million items and 54,800 operations a second. The build had streams and bundles of steps, and no pulse. There was one cluster for each column. In each, the rests changed every 8 s, twice round.

| | The planner as it was | Forbidden to spread the crowd |
|---|---|---|
| Servers that a search of 1 km asks, p99, with witnesses | 10 | 4 |
| Query p99 at the stadium; everywhere, ms | 7.8; 4.9 | 4.4; 4.4 |
| Server µs an operation | 342 | 312 |
| The busiest loops, share of a core | 8 servers at 54 to 59% | 3 at 65% |
| The idlest loop | 39% | 36% |
| Write p50, ms, with the rests as they are | 31, 40 | 36, 36 |
| With rests a quarter as long | 35, 33 | 52, 34 |
| With none | 28, 31 | 42, 34 |

The second column's 52 and 42 came during merges of runs. So **the rests are not the wait, and spreading bought nothing.** The rests stay, since they are what protects a dear network.

Two things had misled the planner.

- **A crowd's step is cheap.** The three loops took about 24% of a core more than the others, for what we estimate at 54,000 steps a second: 4.5 µs each, where the planner reckoned 10. Ordinary writes still cost about what it reckons,
  64 µs over three servers against its 60. So only a crowd's writes now count half.
- **A loop's time is no measure of its room.** With about three times the steps it went from 57% to 65%, since its rounds just grow. The planner now takes the square of that share. The signals that show real trouble, late ticks, queues and slow entries, are as before.

Both hold only on machines of more than two cores. [On small ones](crowds-on-two-cores.md) the cost is the packets', and we had no such machines to measure again.

## Splitting is what slows the writes

A move between two pieces of a crowd is two steps, one after the other, and in a small crowd most moves are. A range split at 12,000 writes a second, although one thread applies several times that.

These runs had six cores for all servers, on a machine whose other cores were busy. Each figure is one window.

| Write p50 / p99, ms | Split by heat | Not split |
|---|---|---|
| Three servers, 31,000 writes a second in the crowd; the runs took turns | 41 / 291, 34 / 182 | 7.3 / 47, 13 / 49; 14 / 82, 7.6 / 33 |
| Six servers, 8,700 a second, with the limit scaled to match | 89 / 598, 30 / 78 | 39 / 218, 19 / 46 |

The first window of each pair in the second row was still compiling. In its second, a write's steps took 20.6 ms with pieces and 12.1 without, while one commit on the ground took 8 ms in both.

So on a machine of four cores or more a range now splits at three times the setting. If its servers then run short, the planner splits it, as it always has for slow servers. The planner keeps the setting itself as its measure of what is warm,
so that it does not merge the pieces of a crowd that it has spread.

## The stadium with these rules

b21b498a took turns with 0.6.0 on the idle machine. There was time for three runs of it, and two of 0.6.0. No checked answer was wrong.

| | 0.6.0 | With these rules |
|---|---|---|
| Seconds withheld by the host | 135, 4 | 22, 1, 1 |
| Failed calls | 620, 0 | **13,409**, 0, 0 |
| Write p50, ms | 108, 68 | 47, 36, 32 |
| Write p99, ms | 3,670, 510 | **4,653, 2,114**, 140 |
| Query p99 at the stadium, ms | 140, 9.4 | **1,876, 101**, 5.9 |
| Servers asked for 1 km, p99 | 7, 8 | 7, 7, 4 |
| Replicas moved; in the last 20 s | 17, 36; 8, 14 | 37, 14, 0; 32, 11, 0 |

**Only the third run went as planned.** In the other two the crowd did spread, late, and the tail was far worse than in 0.6.0's quiet run. We suspect that its servers fell behind at the top of the surge, when a copy is dearest, which the early spreading
had been there to prevent. We have no timeline of those runs, and other changes came in between, so that is not shown. Before these rules, one run of a like scene had a write p99 of 322 ms and no failed call.

**All three rules are reverted.** The wrong guess was that one good run with spreading forbidden, and short runs on three servers, would show the tail.

## A second try

This time each server logged the signals by which it counts as busy. The build was c0a7dd29 with the first two rules, in a simpler form: a crowd's growth counts half, and the loop's share is squared. Each column is one run on the idle machine, of which the host withheld
10 s or less. No checked answer was wrong.

| | Split at 12,000 writes a second | Split at 48,000 |
|---|---|---|
| Failed calls | 0 | **773** |
| Write p50 / p99, ms | 40 / 237 | 36 / **3,211** |
| Query p99 at the stadium, ms | 8.5 | **889** |
| Servers asked for 1 km, p99 | 7 | 5 |
| Replicas moved; in the last 20 s | 18; 2 | 20; 15 |

**That points to the larger pieces as what harms the tail.** The second run was calm for 55 s. Then one server's round trips rose to 130 ms for a moment, and the planner split the crowd and began to move it. That took the crowd's entries past 50 ms, so it
split and moved more, and writes timed out for 10 s. We take the cause for the notes that a split or a copy of so hot a range must carry. It made no write quicker either, which we had expected from the runs on three servers.

**The other two rules did not keep the crowd on three servers.** Its loops counted as half full. But in the 5 s in which the spreading began, late ticks and slow entries rose too, and those count as before. Our samples do not show which came first.
With the planner as it is, a run with [switches](a-writes-timeline.md) moved 15 replicas and failed no call. So none of the rules is kept.

In that run a write took 42 to 55 ms, and 34 to 43 without rests. Sending before syncing changed nothing that showed. What is left is a machine whose loops wait for a core half as long as they run, and one disk under 24 servers.

## Not measured

A large machine on a dear network, where one leader takes all of a crowd's calls.
