# The baseline

Commit `b19fde8fc65797b72c9511f0f67a20983005ff9c`, tagged `baseline`, is the first that did the whole job on a cluster. Later
versions are measured against it.

On one virtual machine with 8 AMD EPYC cores and 32 GB, which ran nine servers, the gateway and the load:

| | |
|---|---|
| Data | 135,233 GeoNames places and 5 million generated items, in 98 ranges; 1.63 to 1.77 million copies a server |
| Loading | 86,000 items a second |
| 1,000 circles of 100 m to 2,000 km, through the client and HTTP | 828 million items, none wrong; the same after SIGKILL of every process (restart: 5.2 s) |
| Peak mix, 5,000 operations a second for 30 s | 10,318 answers checked, none wrong, no error; query p50 0.42 ms, p99 3.2 ms; write p99 14.0 ms; 1.01 servers a query |
| Server CPU in that run | 673 µs an operation, on freshly restarted JVMs at a rate too low to batch anything |
| Three servers on five cores, 2 million items, 15,000 a second | query p99 3.0 ms, write p99 24 ms, 166 µs an operation |

It is not a version to run. The simulator later found that it can lose a write that is logged just behind a merge's
freeze ([simulator.md](simulator.md)), and its planner made 400 needless moves under those large scans.

## Against 0.5.0

The baseline and 9f5f40d0 ran in turns, three times each, on 32 idle AMD EPYC cores. The scene was [the busy one](../docs/performance.md#the-main-job): three servers on 18 cores with 6 million items,
and each rate in turn on one cluster, with 20 s of warm-up and 15 s measured. Each version used its own client and `bench`. No checked answer was wrong.
T is a time-out, as which a failed call counts. "Withheld" is how long the cores waited for their host in a whole run.

| | The baseline | 0.5.0 |
|---|---|---|
| Withheld, s | 8, 0, 1 | **84**, 13, 7 |
| At 36,000 a second: failed calls | 233,695, 0, 230,086 | 0, 0, 0 |
| Query p50, ms | T, 0.83, T | 0.50, 0.48, 0.42 |
| Query p99, ms | T, 11.1, T | 2.3, 2.4, 1.6 |
| Write p50, ms | 95, 6.3, 95 | 7.8, 9.6, 6.3 |
| Write p99, ms | 212, 79, 210 | 25, 27, 16 |
| Server µs an operation | 150, 98, 143 | **241, 227, 198** |
| Client µs | 49, 35, 47 | **111, 113, 105** |
| At 108,000: failed calls | 1,132,684, 1,203,088, 1,171,905 | 0, 0, 0 |
| Query p50, ms | T, T, T | 0.57, 0.68, 0.54 |
| Query p99, ms | T, T, T | 2.4, 4.0, 2.2 |
| Write p50, ms | 171, 285, 146 | 13, 21, 11 |
| Write p99, ms | 573, 795, 487 | 36, 65, 28 |
| Server µs | 105, 126, 113 | 116, 124, 117 |
| Client µs | 17, 16, 17 | 63, 62, 62 |
| At 180,000: failed calls | 2,084,306, 2,065,565, 2,053,011 | 0, 0, 0 |
| Query p50, ms | T, T, T | 0.94, 1.81, 0.94 |
| Query p99, ms | T, T, T | 5.2, 14.6, 5.6 |
| Write p50, ms | 444, 340, 181 | 30, 76, 28 |
| Write p99, ms | 1,352, 958, 442 | 65, 254, 55 |
| Server µs | 86, 93, 82 | 81, 87, 82 |
| Client µs | 11, 10, 10 | 42, 43, 42 |

CPU is divided by all operations, failed ones too, so it compares only where none failed. The second run of 0.5.0 was the slowest at the higher rates, though little was withheld. The cause is not known.

We had guessed that the baseline would carry 36,000 a second. It did so in one run of three.
So both ran again at half of that, in turns, on new clusters. No call failed, and no answer was wrong.

| At 18,000 a second | The baseline | 0.5.0 |
|---|---|---|
| Withheld, s; for 0.5.0, with 100 s of other trials afterwards | 0, 11, 1 | 3, **261**, 10 |
| Starting and loading, s | 76, 62, 67 | 29, 28, 27 |
| Query p50, ms | 0.43, 0.76, 0.39 | 0.41, 0.68, 0.38 |
| Query p99, ms | 4.9, 11.9, 2.2 | 1.5, 3.7, 1.5 |
| Write p50, ms | 3.0, 6.6, 2.5 | **5.6, 9.7, 6.7** |
| Write p99, ms | 178, 94, 61 | 14, **141**, 32 |
| Server µs an operation | 175, 172, 168 | **295, 301, 226** |
| Client µs | 58, 59, 57 | **116, 137, 107** |

Of the rates tried, the highest with no failure in any run was 18,000 for the baseline and 180,000 for 0.5.0. At the rate that both carry, 0.5.0 has the shorter tails,
but by the medians it takes 1.7 times the server CPU and twice the client CPU, and a typical write takes twice as long.
