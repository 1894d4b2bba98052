# The garbage collector

On machines of one core, G1 stopped a server with 1.5 million copies for 30 to 95 ms at a time, and queries are to take 10.

Each row is one run of the peak mix on three servers with 1.5 million items and `-Xmx2g`, measured for 30 to 45 s after a
warm-up, on a machine whose other cores were busy. The pauses are those of the worst server, and CPU is all three servers'.

| Setting | Collector | Query p99, ms | p99.9 | Longest pause, ms | Paused in all, ms | CPU, µs an operation | Resident, GB |
|---|---|---|---|---|---|---|---|
| A core each, 2,850 a second (f69473f) | G1 | 1.7 | 5.7 | 78 | 530 | 253 | 1.4 |
| | G1, 16 MB young | 1.4 | 5.2 | 51 | 795 | 226 | 1.2 |
| | Serial, 16 MB young | 1.5 | 5.8 | 236 | 621 | 233 | 0.9 |
| | ZGC | 1.7 | 5.8 | 0.3 | 0 | 260 | 2.0 |
| | Generational Shenandoah | 1.5 | 4.7 | 2 | 4 | 279 | 2.2 |
| A core each, 14,000 a second (a90007b) | G1 | 2.8 | 7.7 | 67 | 495 | 90 | 1.2 |
| | G1, 16 MB young | 2.7 | 6.9 | 25 | 1,253 | 91 | 1.4 |
| | ZGC | 3.2 | 8.3 | 6 | 6 | 113 | 2.2 |
| | Generational Shenandoah | **2.2** | 7.6 | 8 | 22 | 94 | 2.2 |
| Each core shared with a busy loop, 4,000 a second (a90007b) | G1 | 4.5 | 8.8 | 113 | 683 | 164 | 1.2 |
| | G1, 8 MB young | 4.4 | 8.4 | 40 | 1,448 | 163 | 1.2 |
| | Serial, 16 MB young | 3.7 | 6.7 | 191 | 949 | 145 | 0.9 |
| | ZGC | 3.7 | 6.7 | 13 | 19 | 172 | 1.8 |
| | Generational Shenandoah | **2.2** | 7.5 | 10 | 13 | 183 | 2.2 |
| Two cores each, of three in all, 14,000 a second (66b03d0) | G1 | 3.2 | 7.1 | 88 | 479 | 127 | 1.2 |
| | Generational Shenandoah | 2.9 | 7.6 | 9 | 17 | 131 | 2.2 |

We expected the pauses to show in the queries' p99. They hardly do, because a hedge reaches another replica within a few
milliseconds. The gain should be larger where round trips are longer or the hedges' budget is spent, which was not measured.

## The choice

**Shenandoah for a server that has a machine of one or two cores, and G1 elsewhere.** [ZGC](#zgc-for-all-but-small-servers) has since replaced G1.

- A small young generation shortens G1's pauses but doubles their sum, since the writes in progress survive every collection.
- ZGC keeps its heap in shared memory, which by default gets no huge pages. That is our guess at its 25% more CPU.
- Shenandoah goes through its whole heap before it collects. That is harmless on a server's own small machine, but a local
  cluster would take half of a workstation. `SoftMaxHeapSize` did not bound it, and the one run with it failed 204 operations.
  A collection every 5 s did bound it, to 1.6 GB of 4, but needs the rate of allocation to be known.
- Shenandoah's threads look at the heap every 1 to 10 ms, which cost an idle server 1.9% of a core. At 20 to 50 ms it is 0.5%. With
  that, two imports of 3.3 million items, which filled half of the heap, never paused a one-core server for over 5.1 ms.
- Oracle's builds lack it, and so keep G1.

G1's goal stays at 20 ms. At 50 ms an import's pauses halved, but the peak mix had pauses of over 100 ms rather than 35.

## Again, with query threads

Three servers on five cores, 3 million items, `-Xmx4g`, the mix at 30,000 a second for 20 s after 40, one run each on each of two machines. The second machine's host was busy.

| Collector | Query p99, ms | Write p99, ms | Longest pause, ms | CPU, µs | Resident, GB |
|---|---|---|---|---|---|
| G1 | 8.5; 1,220 | 27; 356 | 40; 173 | 122; 96 | 2.2; 2.3 |
| G1 with a goal of 5 ms | -; 14 | -; 69 | -; 58 | -; 124 | -; 2.4 |
| Generational Shenandoah | **4.4; 52** | 26; 145 | 2; 2 | 130; 140 | 4.2; 4.1 |
| ZGC | 9.3; - | 122; - | | 132; - | 4.2; - |

Shenandoah halves the tail of queries here, and cut it from 103 ms to 33 [near the limit of 32 cores](query-threads.md#what-limits-32-cores). It still takes the whole heap, which cold data needs for the page cache, so G1 stays the default.

## ZGC for all but small servers

The choice above is superseded for servers of three cores or more. A query can hedge around a pause, but a write waits for every reader of its ground, and nine in ten of the slowest
1% of writes overlapped one. With [15 million copies](full-size-memory.md), G1 also comes to hold its whole heap, so its advantage in memory is gone where memory matters.

On 32 idle cores, one run each. Pauses and resident size are one server's.

| | Collector | Query p99 / p99.9, ms | Write p99 / p99.9 | CPU, µs | Longest pause, ms | Resident, GB |
|---|---|---|---|---|---|---|
| Six full servers, `-Xmx5900m`, 5,700 a second | G1 | 2.6 / 7.8 | 15.0 / 29 | 607 | 20 | 6.0 |
| | ZGC | 2.6 / 5.6 | 12.2 / 19 | 629, with a merge | 1.6 | 6.3 |
| Three servers, 6 million items, `-Xms8g`, 108,000 a second | G1 | 10.6 / 25 | 272 / 360 | 78 | 24 | 5.3 |
| | ZGC | 6.0 / 12 | 77 / 97 | 75 | 0.3 | 8.7 |
| The same, 180,000 | G1 | 13.6 / 24 | 135 / 168 | 64 | 30 | 5.3 |
| | ZGC | 9.6 / 20 | 158 / 204 | 68 | 1.9 | 8.7 |

In the last four the loop was 90% busy, and its queue set the writes' times. The full servers' import took 108 s on G1 and 144 on ZGC, but the host withheld 313 s of CPU from the second run and next to none from the first. The smaller import took 30 and 26 s.

One full server on three cores of a busy machine, `-Xmx5900m`, 950 a second:

| Collector | Longest pause, ms | Write p99.9, ms | Peak resident, GB |
|---|---|---|---|
| G1 | 64; 83 in another run | 65 | 5.7 |
| ZGC | 0.4; 1.1 | 39 | 5.6 |
| Generational Shenandoah | 4.7; 1.8 | 25 | 6.4 |

That machine could not tell the last two apart by latency. ZGC was chosen because every JDK has it, and it took less memory. Machines of one or two cores kept Shenandoah, which was the cheaper there, until it [freed live objects](bugs/the-collector-freed-live-objects.md).

| Fear | What we found |
|---|---|
| No compressed pointers | A full server has 1.6 million objects, and 98% of its bytes are arrays of numbers. Wide pointers cost under a byte a copy. Compact headers were on already, and matter as little. |
| It needs headroom | With 58% of the heap live and one collector thread, neither an import of 15 million items nor a start stalled an allocation. Three threads, or tenuring at once, changed nothing. |
| Large values | Under 512 MB of heap, an array of 1 MiB takes 2. So small heaps keep G1, with a margin. At 1,000 MB, three servers imported, searched and exported 1,400 such values. |
| No huge pages, since its heap is shared memory | Real. In the index alone a move took 3.5 to 4.0 µs against 3.0, as on G1 without them. A whole server's CPU differed by -3% to +6%. |

**Data off the heap** was not built. It would give back those huge pages, and the collector's 5 to 25 ms a second on a full server. It would not shorten a pause, since the pauses no longer
depend on the heap. For that, every block would need an exact release, and a mistake would be a wrong answer.
