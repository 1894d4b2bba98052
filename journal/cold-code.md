# Starting with cold code

## The problem

24 servers of half a core that [restarted under load](back-within-seconds.md#on-an-idle-machine-24-servers-still-miss) got ready only when the load stopped. We took that for clients crowding them, and counted.

Twenty seconds into such a restart, a server was sent about 140 searches a second, which is next to nothing. Its time went in four equal parts: to the loop, the query thread, and each of the two compilers. A search took a millisecond, so it ran in the interpreter.
The quick compiler needs 3 to 4.5 s of processor time for the 8,000 methods that a server uses. With a fifth of half a core, that is 30 to 45 s, while the optimizing compiler takes as much and finishes a few hundred.

**So Linux's fair shares are the wrong order of work.** The right one is quick code for everything first, and optimized code from what time is left.

We also asked whether the last changes had made it worse. In turns on an idle machine, 24 servers had 40 s of rising load, 8 s at 52,000 calls a second, and a pause of 8 s:

| Failed calls, thousands | Before the pause | In the 15 s after it |
|---|---|---|
| 41f234a3 | 26; 148 | 76; 211 |
| 26fb4d36 | 75; 126 | 188; 486 |

The host withheld 300 s from each run of the second pair. So the later build is probably worse while cold, and we did not find which change did that. It was not the [huge pages](huge-pages.md), since those small heaps ran under G1.

## What was built

| Part | Why |
|---|---|
| An ahead-of-time cache, from a `Rehearsal` of three small servers in one process | Classes come linked. Methods that the rehearsal compiled skip the slow, profiling kind of quick code. |
| G1 in place of ZGC | JDK 25 links no cached class under ZGC |
| The vector module is loaded at run time, by `jdk.internal.module.Modules` | Nor does it with an incubator module on the command line. Loaded later, the kernels still win their race, and Java prints no warning. |
| The optimizing compiler's threads at a nice of 5 | They get a third of another thread's share |
| Quick code reports after 32,000 calls, not 2,000 | Only hot methods then go to the optimizing compiler |

A cache suits only the Java that made it, so no release can hold one. Making it at each build would cost every developer half a minute. So `meander prepare` makes it, or else a server does once it has run for a minute.

## What each part gains

Three servers share two cores, with 600,000 items and six clients. All are killed, and started a second later. Eight such clusters ran side by side on an idle machine, in a random order. The host withheld 290, 77 and 71 s from the three rounds.
The first round offered 162,000 calls in 27 s, and the others 540,000 in 54 s. Every variant had [the last leader's head start](starting-under-load.md#a-head-start-for-the-last-leader). No checked answer was wrong. Where a cell has two figures, the variant ran twice in that round.

| Failed calls, thousands | At 6,000 a second | At 10,000 | Again | Listening, s | Ready at 10,000, s |
|---|---|---|---|---|---|
| ZGC, as it was | 160; 161 | 425 | 398 | 7.7 to 9.6 | 38; 29 |
| ZGC and the nice | 157 | 367 | 362 | 7.1 to 8.1 | 28; 24 |
| G1 alone | 154 | | | 7.5 | |
| G1 and the nice: a first start, with no cache | 152 | 328 | 330 | 7.0 to 7.2 | 29; 23 |
| G1 and the cache alone | 142 | | | 5.2 | |
| **All parts** | **110** | **252** | **237** | **3.4 to 3.6** | **21; 18** |
| All, with a cache that was made without the optimizing compiler | 106; 111 | 266 | 286 | 3.5 to 3.9 | 21; 20 |
| That, without the nice | 135; 122 | 313 | 294 | 3.8 to 3.9 | 26; 20 |
| That, without the later reports | 139 | 317 | 329 | 3.8 to 4.8 | 23; 22 |
| That, with a nice of 10 | 140 | | | 3.7 | |
| That, under Shenandoah | 142 | 392 | 391 | 3.8 to 3.9 | 26; 24 |
| That, with the quick compiler alone | 98 | | | 3.6 | |

The rows with the nice also have the later reports, unless they say otherwise. At 10,000 a second, all parts together answered every call from about second 44, and ZGC had not by second 54.

With 3.5 million items on a core each, at 2,000 calls a second and on a busy machine, ZGC failed 34,000 and 20,000 calls, and was still failing a fifth after 22 s. The cache and the nice failed 16,000 and 14,000, and none after 15 and 13 s.

## What it costs

G1 pauses. Two clusters of three servers with three cores each ran side by side, twice, with 2 million items. The host withheld 120 and 158 s, so only a large difference could have shown.

| | Query p99 at 50,000 a second, ms | At 5,000 | Write p99 at 5,000 | Loops and query threads at 50,000, cores |
|---|---|---|---|---|
| ZGC | 50; 14 | 1.6; 2.7 | 38; 51 | 4.6; 4.6 |
| G1, from the cache | 23; 17 | 2.3; 1.4 | 8; 8 | 4.5; 4.7 |

ZGC's servers were copying their heaps to huge pages meanwhile, which may be their writes' tail. [Earlier and quieter runs](huge-pages.md#against-other-collectors) had G1's query p99 at 2.9 ms against 2.1 at 108,000 a second, and 2.6 against 2.4 on full servers at the peak.
We take that loss for a restart that fails a third fewer calls or better. The thread for huge pages is gone, since G1 gets them as it is.

A nice cannot be undone without privileges, so we feared that a server which stays full would stay slow. Two clusters of three servers on two cores started from the cache side by side, and were offered 18,000 calls a second for 140 s:

| Calls that succeeded, thousands a second, from second | 20 | 40 | 60 | 80 | 100 | 120 |
|---|---|---|---|---|---|---|
| With the nice | 15.5 | 16.5 | 16.0 | 17.0 | 18.0 | 16.1 |
| Without | 15.8 | 16.2 | 17.0 | 17.0 | 16.3 | 16.8 |

**On half a core it may still cost.** The optimizing compilers of the 24 got 1.5 of their 12 cores, where they had had 3.5. In one later run, with other changes too, those servers carried about 60,000 a second in an overload, where they had carried 75,000. That has not been taken apart.

## Wrong guesses

- **That clients kept the servers from getting ready.** That was [true of full servers](starting-under-load.md), but not of these.
- **That profiles gain nothing,** as [an earlier trial](back-within-seconds.md#the-compilers-flags-and-the-ahead-of-time-cache) had it. One run without them failed 161,000 calls against 123,000. Their use is that methods need no profiling.
- **That a cache without the optimizing compiler's record would be better,** since it keeps that compiler from starting on hundreds of methods at once. It was on a busy machine, by 88,000 to 122,000, and is not with the nice and the later reports.
- **That threads should wait for the quick compiler** rather than interpret (`BackgroundCompilation: false` for it alone). That leaves their share to the optimizing compiler too: 156,000 failed calls, twice, against 88,000 and 122,000.

## What remains

Six servers of half a core restarted into 12,000 calls a second, in one run with each build, at different hours on a busy machine:

| | Failed in 70 s | Every call succeeds from second | Ready, s | Without calls, s |
|---|---|---|---|---|
| 26fb4d36 | 591,000 | Never | 44 | 18 |
| 3945aa14 | 313,000 | 52 | 21 | 8 |

So they now get ready while the load lasts, but not within 5 s of a start without it. A pause of 8 s after those 70 s was no better: 61,000 calls failed in the next 20 s, against 54,000. That load is about all that they carry, so its backlog has nowhere to go.

The 24 servers of half a core still fail calls for the 45 s that we watched after a restart at 52,000 a second. In one run, before [the changes to loading](starting-under-load.md) and with 238 s withheld by the host, 84% succeeded at its end, and the last server was ready only then.
That load needs optimized code, which costs each server about 14 s of processor time. On half a core no order of work can make that short. It needs a JDK that caches compiled code.

**Nothing was built for cold clients.** When [400 servers](full-size-run.md) and 200 clients started into the peak, 286,000 of the 288,000 calls that failed were refused by their own client, whose thread could not start them. That ended after 25 s.
A client runs in its application's JVM, whose flags and cache are not ours. A rehearsal inside the client, against a made-up cluster, [has since been built](cold-clients.md).
