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

## Why it is not in

It saves CPU in every pair, 3% to 8% by the medians. But each 2 MiB is copied or zeroed once, which took 1 to 4 ms, and a thread that touches it meanwhile waits. So a start costs 2 s more of CPU for 3 GB, just when it has none to spare.
It has not run on servers of one or two cores, nor through a restart under load.

The next thing to try is to begin only once a server is warm, and to pace it. An operator gets the same without any of this by setting `/sys/kernel/mm/transparent_hugepage/shmem_enabled` to `advise`, which we did not try.
