# What the cache cost a warm server

## The problem

In the busy scene a write's median was 7.8 ms twice at 02ec3be3, and 7, 18 and 24 ms at 58ee420b. Between them came the end of the pulse, one window for writes, G1, [the ahead-of-time cache](cold-code.md), a lower priority for
the optimizing compiler, and Reno.

## Most of it follows the disk

The two builds took turns in that scene, on a machine whose host withheld 184 to 669 s from each run. In both, the median followed the mean time of a sync: 10 ms at 0.5, 18 at 1.3, and 34 at 2.2. So runs in turns could not decide it.

Two clusters side by side share the disk and the hour. Each had three servers on six cores, 1.5 million items and 36,000 operations a second, two fifths of them writes. They then swapped cores. The machine's other cores were busy.

| | Write p50, ms | A sync, ms | Server µs an operation |
|---|---|---|---|
| 02ec3be3 | 2.5; 4.5 | 0.20; 0.36 | 110; 108 |
| 30bf7da5, from the cache | 3.3; 5.4 | 0.22; 0.42 | 110; 111 |

**So there was a regression, of a fifth to a third, and not of three times.** A write's wait for the window was 0.05 ms or less.

## The cache's profiles

The same, with 30bf7da5 on both sides: a million items, 26,000 operations a second of which 30% are writes, and 35 or 40 s of warming. Each cell has the variant, and then the unchanged cluster beside it. No call failed, and no checked answer was wrong.

| The variant | Server µs an operation | Write p50, ms |
|---|---|---|
| No cache | 124 / 131; 122 / 130 | 1.73 / 1.83; 1.81 / 2.22 |
| The cache without its profiles | 119 / 127; 118 / 125 | 2.21 / 2.61; 2.06 / 2.46 |
| No delay of profiling, and quick code reports after 2,000 calls | 132 / 141; 125 / 131 | 2.24 / 2.48; 1.37 / 1.58 |
| **No delay of profiling** | 146 / 153; 141 / 146 | 3.15 / 3.34; 1.73 / 2.02 |

The searches' times differed more between the cores than between the variants. In single runs on twelve cores, the cache's servers took 124 and 119 µs, and still 118 after 80 s of warming, against 105 and 111 without it.

Java 25 raises the thresholds for profiling 100 and 250 times for a method that the rehearsal used only a little. We think that its callers are then optimized without its profile, and stay so: the loop had 37 to 44 samples in
interface dispatch with the cache, and 22 to 28 without. We had first guessed that the write path still ran as quick code. That was only 5% of the loop, and under 2% after 80 s.

## What a restart pays

Three servers on two cores, with 600,000 items, were all killed under 9,800 calls a second. Four such clusters ran side by side, twice.

| | Failed calls, thousands | Failing, s |
|---|---|---|
| As it was | 31; 54 | 11; 12 |
| **No delay of profiling** | 31; **64** | 11; 13 |
| That, and reports after 8,000 calls, not 32,000 | 40; 63 | 11; 13 |
| That, and reports after 2,000 | 46; 89 | 12; 15 |

Three earlier rounds ran beside a test suite, and varied from 1,400 to 311,000 failed calls with no order.

The delay is gone, and the late reports stay. That takes back 3 to 5% of the CPU, of about 6%, and may cost such a restart a tenth more failed calls. The rest would cost it half as many again. Later releases of Java may not know
the two flags, so only 25 gets them. No test holds this gain, and the two builds of the first table were not compared again.

**Open.** The thin scene took 19% more CPU at 6e2f3a0b than in 0.6.0. A server there has 200 writes a second, so a method of the write path needs minutes for its 32,000 calls, and the scene warms for 50 s. That is a guess. Neither the flags nor a longer warming were tried there.
