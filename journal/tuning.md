# Tuning under load

The machine and the commands are those of [the earlier figures](earlier-figures.md). Most rows are single runs, and the same
code has imported at 247,000 and 299,000 items a second, so only large differences count.

## Import: the compiler and the collector

We expected the cost to be parsing, or the pending changes that each checkpoint writes again. With nine servers, 20 s into an
import, one server's profile had the optimizing compiler at 40%, its own thread at 29%, the collector at 13%, parsing at 1.5% and
the checkpoint's records at 2%. Across those, 14% was the kernel clearing new pages. Pauses took 8.8 s of the import's 46.

| Step | Items a second | CPU of one server, s |
|---|---|---|
| 4100cd7 | 188,000 | |
| The same with a touched heap of 4 GB, 1 GB of it young, and four compiler threads | 259,000 | |
| Default flags, with filling blocks taking their room at once (e4e6296) | 259,000 | 76 |
| And less inlining (kept, 8d682c8) | 299,000 | 58 |
| And four collector threads, promotion after one collection, and the parallel collector in the importer | 294,000 | 63 |
| 8f17537, with the kept flags | 247,000 | 63 |

A block grew by a twelfth at a time, so each row inserted left about 2 KB for the collector to copy. Growing faster for good
would have cost memory that is already past its target. So blocks take their full size only while their range grows fast, and
are trimmed afterwards. A heap touched in advance is not the default, because a small cluster would then take half the machine.

Less inlining also lowered the peak mix at 20,000 a second from 122 to 109 µs an operation. Compiling every branch
(`PerMethodTrapLimit=0`), so that a first failure would throw no code away, did nothing for the tail of a frozen server
and made searches 12 to 23% dearer. A second import into the same cluster ran at about 160,000 a second at 4100cd7; we did not
find out why. [Later runs](import-speed.md) show that the loops themselves are the limit.

## Trade-offs, on the peak mix with failures

`bench/measure faults`, with `--set` or `MEANDER_SERVER_OPTS`. Query p99 in ms; the longest write is of the freeze and the kill.

| Variant | Calm | Slowed | Frozen | Killed | Failed queries | Longest write, s | Server µs |
|---|---|---|---|---|---|---|---|
| **Defaults**, two runs (8f17537) | 5.1, 4.1 | 6.0, 2.5 | 5.8, 8.0 | 3.1, 2.5 | 0 | 2.3, 1.9 | 107, 111 |
| Leader only | 6.1 | over 1% fail | 524 | 487 | 10,887 | 2.0 | 112 |
| Generational ZGC | 2.7 | 3.3 | 5.7 | 2.7 | 0 | 2.0 | 114 |
| Lease 1,600 ms, election 6 ticks (4100cd7) | 4.5 | 3.5 | 22.2 | 4.0 | 0 | 2.7 | 128 |
| The same with ZGC | 4.9 | 4.0 | 25.4 | 5.2 | 0 | 2.7 | 132 |
| 1,200 ms and 6 | 2.6 | 2.7 | 6.9 | 3.7 | 0 | 2.4 | 122 |
| 1,200 ms and 5 (e4e6296; chosen) | 2.4 | 3.5 | 6.7 | 3.1 | 0 | 2.0 | 122 |
| 1,000 ms and 4 | 2.6 | 2.5 | 5.7 | 3.0 | 0 | 1.9 | 119 |

- **Any replica** stays. Asking only leaders saves no CPU, and a slowed leader still leads, so its queries fail.
- **G1** stays. ZGC's tail was better in one run and worse in the other, it cost 3% more CPU in both, and it has no compressed
  pointers. It was not tried on a large heap or an import, where G1's pauses are longest.
- **1,200 ms and 5 ticks.** Writes wait for an election and then for a lease. The next step down gains 0.1 s, and would start
  elections after a pause of 0.4 s.

## Not explained

At e4e6296, one run of the peak mix at 24,000 a second had 37,000 errors in 15 s, through one client, while two other experiments
loaded data onto the same disk. Their kind was not recorded. It did not recur in the seven measured runs at 8f17537, with two
clients. At 56,000 a second, that one client lost more than half of the operations.
