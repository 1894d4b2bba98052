# The tail of queries through a failure

## The problem

With one of three servers frozen, query p99 was 4.5 to 8.4 times its calm value. We had put that down to two servers carrying the load of three.
A temporary trace of `bench/measure faults` showed otherwise. It logged every request of each slow query, each long task and pass of every loop with
its CPU time and its wait for a core, and the collector's pauses. Servers had 3 or 4 cores and the load 2 or 3, at 14,000 to 20,000 operations a second,
on a busy machine.

| Suspect | What the trace showed |
|---|---|
| The hedge delay | **The main cause.** It stood at its cap of 250 ms in 7 of the 8 frozen seconds, against 1 ms at rest. |
| Held writes | **The second.** When the leases run out, 2.2 s of writes finish at once: about 100 ms of work on both survivors, in passes of up to 16 ms. No hedge helps, as both are busy. |
| Catching up after the thaw | Single tasks of up to 42 ms on the thawed server. |
| The hedges' budget | Spent within a few milliseconds of a pause of the client, on reads that were only queued. |
| Reads sent to the silent server; leases lost on survivors | No cause. Steering works within milliseconds, and no slow query had been refused before the thaw. |
| Two servers for three | No cause at this load: between the bursts, frozen seconds were like calm ones. |

## What changed

- **A stall is one event.** Each late read raised the hedge delay by 3%, so 200 late together raised it 370-fold, and some 9,000 prompt reads were needed
  to bring it back. Meanwhile nothing was hedged, and no server counted as slow, since that limit is twice the delay. It may now rise by a fifth in
  20 ms, or in one delay if that is longer. In the next trace it stayed under 4 ms in the frozen seconds.
- **Rounds in slices** (`Rounds`). The survivors' time in passes of over 3 ms, in the worst second, fell from 114 and 90 ms to 37 and 50, and the thawed server's from
  319 to 56. A round's results still leave together, since on a large cluster its packets are the dear part.
- **A queue is no stall.** While its server is answering others, a read waits up to four delays before it is hedged.

Slicing broke two things. A fixed 0.3 ms starved the ranges of a saturated server, so that in the stadium's model no piece moved; a slice now lasts as long as
it had to wait. And a longer catch-up more often filled a tick with slow writes alone, which `WriteLimit` took for a standing queue: up to 2,933 writes
of a run were refused. The second after a stall is now excused.

## Measured

[Performance](../docs/performance.md#when-a-server-fails) has the runs of the finished code. The traced runs were not kept.

## What is left

The first failure takes paths that the optimizing compiler had left out, so the servers and the client fall back to the interpreter and compile again
just as the held writes arrive. In the last trace, the servers' loops waited for a core two to five times as long as they ran in long passes. The client also
completes thousands of writes in passes of 5 to 10 ms on the thread that its queries use.

| Tried | Result |
|---|---|
| Compiling every path from the start (`-XX:PerMethodTrapLimit=0`) | In four pairs of runs the thaw was better in all, the frozen seconds worse in three and level in one. Not kept. |
| A short scheduler slice for the loop's thread, with or without nice 10 for the compilers and collectors | Switched every 3 s in one calm run, the loops waited 5.28, 5.30 and 5.33 s for a core. One run with faults gave a frozen p99 of 7.7 ms against 9.2, which is within the noise. Not kept. |

The bench cannot single out the queries that would have used the failed server: once the client steers round it, no query is any more its own than another.
