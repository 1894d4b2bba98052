# An import with repeated ids halted servers that were short of memory

**Found by** importing 900,000 rows, 6% of them repeats, into three servers with `memory.mb=48`. 0.4.0 did not have it.

**How it showed.** Two of the three halted within seconds of each other, with "the key is absent".

**Cause.** The loop first collects a job from each range, and then runs them all on several threads. For a range that was not in memory, collecting had come to prepare its next entry, which may begin a read.
A read makes room for itself at once, and so evicted rows that an earlier range's job counted on.

**Fix.** Collecting begins no read. A range that is not in memory gets a job only for an entry that needs none, and applies any other in its own turn.

Threads share a round only from 48 KiB of entries, so the scenario in `ImportScenarioTest` needs large values. With those, 13 of 40 runs crashed, and none does now.
