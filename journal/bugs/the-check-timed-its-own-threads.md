# `meander check` blamed the client for the wait of its own threads

**Found by** CI, where `ShortRunTest` failed now and then.

**How it showed.** A get that had succeeded was recorded as ending 1 to 2 s past its timeout of 3 s, and promise 4 read "violated". Starvation had been [suspected](../outside-check.md#after-the-last-fixes), but only writes were mended.

**Cause.** I ran the check of 0.5.0 on two busy cores, beside two probes in its JVM that each slept 10 ms at a time: a platform thread and a virtual one. The violation came at once, for a get that was 1,508 ms late. The platform thread was never 300 ms late, and no safepoint took 200 ms. The virtual one was that late 23 times, by up to 1,236 ms.

A dump of the threads in that moment had about 95 virtual threads that had been woken and were waiting for a carrier: 79 callers whose calls had ended, and 16 of the proxies. The four carriers ran the check's own cold code, which is never preempted. So a call waited in that queue in the proxies, and once more after it had ended. A caller can also lose its carrier between reading the clock and making its call, which would explain the seven writes that were late by the client's clock. That I did not see.

**Fix.** The callers are platform threads, which the kernel runs soon after they wake. That also leaves the carriers to the proxies. The limit, the load and the faults are the same.

**That was only half of it.** The test then failed again, in a run of CI with nothing beside it. As all servers started, the record has no call beginning or ending for 0.4 s, and hardly any for 1.4 s. So the whole process had stood still.

Each server had a session of its own, and Linux's autogroups divide a busy core evenly among sessions. The check, with seven clients and all proxies, thus weighed as much as one of its seven processes. In CI it weighed far less, since its session also has the simulator's threads on other cores. Its safepoints took up to 336 ms, much of that only to stop and wake its threads.

The check's servers now stay in its session. In four runs of `kill-all` on four cores each, the latest call had passed its timeout by 549, 588, 1,014 and 1,025 ms. Now it is 90, 108, 135 and 163 ms, beside 24 spinning processes of the same session on other cores.

**Cost.** A few hundred threads in the check.

**Test.** `ShortRunTest`, which showed it only on a starved machine.
