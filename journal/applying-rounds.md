# Applying a round at once

## The problem

The helper threads took 52 µs of a write over three servers, where a [model](carrying-appends.md) takes about 12. An entry seldom has more than two writes, so the cache misses of one write came one after another:
the range's objects, three branches, the block, the notes. Each range's job also had its own future, its own buffer of changed rows, and its own copy into the checkpoint.

## What was built

A round's jobs are one *batch*, of up to 6 KB of entries (`ParallelApply`). One thread parses them all, reads ahead for all their writes together (`Lookahead`, `StepPrefetch`, `RowPrefetch`), and then applies them.
The loop pays for one future and one buffer. Further threads are woken only for rounds of over 12 KB, as before.

## Figures

Three servers on six quiet cores, with 3 million items, huge pages, and helpers for rounds of 1 KB. Two windows of 8 s in one run of each build; the second was profiled. µs over all three servers.

| | A job for each range | A batch |
|---|---|---|
| 45,000 writes a second: the loops, for a write | 46.4; 45.5 | 43.0; 42.6 |
| The helpers | 31.3; 32.6 | 30.5; 32.5 |
| Write p50, ms | 21; 26 | 23; 29 |
| The mix at 35,000: the loops, for an operation | 50.4; 50.2 | 49.1; 48.5 |
| The helpers | 10.7; 12.5 | 10.3; 13.0 |

So the loops gain 3% to 7%, and **the helpers nothing.** The homes' part of the reading ahead came later, and is not in these runs.

| A write on one server, from the profiles | 7,400 writes a second: before; after | 45,000: before; after |
|---|---|---|
| The ground: reading ahead | 0.3; 4.0 | 1.3; 2.6 |
| The ground: the rest | 8.2; 5.0 | 4.7; 3.7 |
| The home | 2.9; 3.2 | 2.0; 2.1 |
| Sleeping and waking | 3.4; 3.3 | 0.9; 0.7 |

## Wrong guesses

- **That the misses would overlap.** At a low rate a round has two or three writes, and at a high one the entries were large enough by themselves. Reading ahead took as long as the misses that it spared. A move needs about
  a hundred lines, and then shifts 10 KB, and a core here fetches a line in about 10 ns at best.
- **That it was uncompiled code.** After 30 s, 98% of the helpers' samples were in optimized code.

## Not built

| Option | Why not |
|---|---|
| A thread that polls a ring | A wake-up costs about 15 µs at both ends together, and rounds come some 200 µs apart. Polling would take more than it saves. |
| The loop applies everything | It is the busiest thread, and that [raised the median](carrying-appends.md#each-change-by-itself). |
| Flat notes, receipts and changed rows | They are flat already, and together under 1 µs at 45,000 a second. |
| One walk down the tree in place of three, and one shift for a move within a block | By the profile, 1.5 of 10 µs. It is the next step. |
