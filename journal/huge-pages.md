# Huge pages under ZGC

## The problem

A search [mostly waits for memory](flat-blocks.md#wrong-guesses). A miss that depends on the one before takes 350 ns with huge pages and 650 without. [ZGC](collector.md) keeps its heap in shared memory, to which Linux by default gives none.
That is most of why the model's blocks were quicker off the heap.

## What was tried

Since Linux 6.1 a process can ask for huge pages itself, with `madvise(MADV_COLLAPSE)`, unless the administrator has set `shmem_enabled` to `deny`. A thread of the server looked at the heap's mappings once a second, and asked for each new 2 MiB.
That needs no allocator, no exact release and no change of the memory's budget, and it serves the homes too.

| | Small pages | Huge pages |
|---|---|---|
| The index alone: the mean query, µs; one run on a busy machine | 22.5 | 17.8 |
| Three servers of six cores on a quiet machine, in turns. At 108,000 operations a second: server µs | 107, 111, 104 | 99, 101, 99 |
| Query p99, ms | 3.8, 2.2, 2.5 | 6.8, 2.1, 1.7 |
| Write p50, ms | 15, 11, 25 | **32, 26,** 17 |
| At 180,000: server µs | 74, 76, 77 | 72, 76, 74 |
| Query p99, ms | 21, 4.3, 6.4 | 6.1, 4.3, 3.3 |
| Write p50, ms | 105, 24, 35 | 41, 24, 18 |
| One server of four cores with 5 million items and a fixed heap of 3 GB, in turns: seconds until it is ready | 5.9, 7.2, 8.8 | **8.2, 8.4,** 7.8 |
| Of that, the kernel's CPU | 3.9, 3.6, 4.2 | **5.9, 6.4, 6.0** |
| Then at 40,000 a second, which was too much for it either way: µs | 77, 69, 73 | 71, 64, 64 |

The host withheld time from the first pair of the quiet machine's runs.

It saved CPU in every pair, 3% to 8% by the medians. But each 2 MiB is copied or zeroed once, which took 1 to 4 ms, and a thread that touches it meanwhile waits. So a start cost 2 s more of CPU for 3 GB, just when it has none to spare.

## Against other collectors

Every profile said "cold objects", and G1 had once made writes a third quicker. So we took pages and the collector for the largest lever left. G1 and Shenandoah keep their heaps in private memory, which gets huge pages as it is.

One loaded cluster of 41f234a3 was restarted with each set of flags in turn, on an idle machine of 32 cores. Each cell has one run or two, of 8 to 12 s, after a warm-up of 14 to 23 s. CPU is the servers', in µs an operation,
without the compilers and merges, which differ from start to start. Shenandoah is the kind without generations.

| Three servers of six cores, 6 million items | CPU at 108,000 a second | Query p99, ms | Write p50, ms | CPU at 250,000 | Query p99 | Median pause there, ms |
|---|---|---|---|---|---|---|
| ZGC | 105 | 2.2 | 9.3 | 62 | 46 | 1.1 |
| **ZGC, huge pages** | 100; 103 | 2.0; 2.2 | 10.2; 10.7 | 57; 64 | 10.6; **overloaded** | 0.3; 0.9 |
| Shenandoah | 97; 102 | 4.3; 2.7 | 19; 10.2 | 60; 60 | **overloaded;** 10.4 | 2.2; 1.4 |
| G1, 128 MB young | 99 | 2.9 | 8.4 | 58 | 13.6 | 8.6 |
| G1, 32 MB young | 94 | 5.6 | 10.5 | 56 | 16.2 | 6.0 |

250,000 is at the limit, and two runs fell over it. The host withheld 158 s of CPU around the first of them, which is also Shenandoah's first at 108,000, and 21 s around the other. A first run of plain ZGC gave no figures, for a reason that we did not find.

| Three servers of two cores, 15 million copies, `-Xmx5900m` | CPU at 2,850 | Query p99 | Write p50 | CPU at 25,000 | Query p99 | Resident, GB |
|---|---|---|---|---|---|---|
| ZGC, beside the merge that follows an import | 666 | 3.1 | 4.6 | 167 | 6.5 | 5.4 |
| **ZGC, huge pages** | 495 | 2.4 | 2.2 | 158 | 4.3 | 5.8 |
| Shenandoah, which here got only 108 MB of huge pages | 686 | 2.8 | 3.3 | 164 | 3.9 | 5.8 |
| G1, 128 MB young | 535 | 2.6 | 2.7 | 169 | 6.3 | 5.1 |

**The guess was wrong: all lie within a tenth of each other** where the servers are busy. They sleep, wake and copy more than they miss the page tables.

- **G1 cannot be tuned to pauses of 1 ms.** With 32 MB they still took 4 to 6, since the writes in progress survive, and they set the queries' p99. That it is the cheapest suggests that new objects which stay in the cache are worth a few µs.
- **Shenandoah** is no better than ZGC with huge pages, and not every JDK has it. It passed the program that [broke its generational kind](bugs/the-collector-freed-live-objects.md) six times of six, but so did that kind, three times, on this day.
- **Blocks off the heap** were not built. They would get the same pages, and the collector takes only 1% of a busy server.
- **The code cache** was not tried by itself. A server under ZGC had 26 MB of private huge pages already.

## The choice

**ZGC, with huge pages** (`HugePages`). It begins once the server has been ready for as long as it took to start, and takes a twentieth of its cores, or half of one at most.

The runs above asked at full speed from the first second, and were timed afterwards.

## While it copies

On a virtual machine whose host supplies memory only at the first touch, a page took 2 to 10 ms, and once 90. A server with `-Xms4g` there spent 7 s of CPU on it. 24 servers with one core and `-Xms2g` each were still at it after
four minutes, with 3% of a core each. So **a measurement in a cluster's first minutes pays for the pages, and gets only a part of their gain.**

A thread that needs the page waits meanwhile. Most of that time was the host's, so the server now touches and frees a huge page just before, which the kernel then uses for the copy. That cut the median copy from 8.1 ms to 2.6 in one run
and from 2.3 to 1.9 in another, and the 90th percentile from 11.8 to 6.5 and from 8.2 to 4.3.

Three warm servers of two cores took 15,000 operations a second, with the copying put off for the test. Query p99 in ms, as the median second of each ten, in one run each on a busy machine:

| | Before | During the minute of copying | After |
|---|---|---|---|
| Without that touch | 5.8, 3.6, 7.7 | **9.8, 11.5, 10.0,** 6.1, 3.2, 5.9 | 3.5 |
| With it | 7.1, 11.2, 5.6 | 9.4, 5.8, 6.3, 10.0, 4.4, 5.9 | 5.6 |

The first looks like a tail that has doubled. The second is too noisy to show that this has ended. It has not run on a machine without a host.

An operator gets the same without any copying by setting `/sys/kernel/mm/transparent_hugepage/shmem_enabled` to `advise`, which we did not try.
