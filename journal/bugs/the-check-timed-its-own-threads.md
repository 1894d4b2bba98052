# `meander check` blamed the client for the wait of its own threads

**Found by** CI, where `ShortRunTest` failed now and then.

**How it showed.** A get that had succeeded was recorded as ending 1 to 2 s past its timeout of 3 s, and promise 4 read "violated". Starvation had been [suspected](../outside-check.md#after-the-last-fixes), but only writes were mended.

**Cause.** I ran the check of 0.5.0 on two busy cores, beside two probes in its JVM that each slept 10 ms at a time: a platform thread and a virtual one. The violation came at once, for a get that was 1,508 ms late. The platform thread was never 300 ms late, and no safepoint took 200 ms. The virtual one was that late 23 times, by up to 1,236 ms.

A dump of the threads in that moment had about 95 virtual threads that had been woken and were waiting for a carrier: 79 callers whose calls had ended, and 16 of the proxies. The four carriers ran the check's own cold code, which is never preempted. So a call waited in that queue in the proxies, and once more after it had ended. A caller can also lose its carrier between reading the clock and making its call, which would explain the seven writes that were late by the client's clock. That I did not see.

**Fix.** The callers are platform threads, which the kernel runs soon after they wake. That also leaves the carriers to the proxies. The limit, the load and the faults are the same.

**Cost.** A few hundred threads in the check.

**Test.** `ShortRunTest`, which showed it only on a starved machine.
