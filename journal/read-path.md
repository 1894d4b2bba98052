# The read path against its model

## The problem

With [flat blocks](flat-blocks.md) and [flat frames](flat-frames.md), query threads took 36 to 39 µs an operation at saturation. A stand-alone model of the whole system took 20, and the aim of 400,000 operations a second rested on that.
But the model had run on another machine, on 8 of its cores. Nobody knew which of the 17 µs were real.

## The model on the same cores

Both ran in the busy scene: three servers on 18 cores, 6 million items, the peak mix, and nothing else on the machine. Each column is one profile of 4 or 5 s at 280,000 a second, scaled to the threads' CPU time. Meander is 5a77b9919.
The model kept the system's congestion control, which was BBR.

| Query threads, µs an operation | The model | Meander |
|---|---|---|
| Finding the nearest N | 6.2 | 7.4 |
| Finding all in a circle | 2.6 | 3.0 |
| Copying rows | 4.6 | 5.8 |
| Searches in pages | In the rows above | 1.4 |
| The checksum | 1.4 | 1.6 |
| Leases, locks, the claim, tallies | | 3.4 |
| Parsing; the gate | | 0.9; 1.8 |
| The rest, with Netty | 1.5 | 1.3 |
| **Outside the kernel** | **16.3** | **26.6** |
| Sending | 12.9 | 8.1 |
| Receiving and waiting | 8.2 | 2.3 |
| **In all** | **37.4** | **37.1** |
| At the highest rate: 376,000 and 390,000 for the model, 343,000 for Meander | 30.6, 30.6 | 32.9 |
| All other threads of the servers, there | 4.8, 4.7 | 15.2 |
| The client, there | 26.3, 26.7 | 32.1 |

**So the model's 20 µs do not exist on this machine, and it does not carry 400,000 a second either.** With every core busy, the same work takes far longer than with a few: one thread of Meander, on cores of its own, answers the mix's searches
in 17 to 21 µs an operation. Outside the kernel, 10 µs are real. The index and the copy have 4 of them, and keeping account has 6. The model spends as much again on wake-ups, because it has time to sleep.
What separates the two in capacity is now mostly the writes.

## What memory allows

A small C program, on one core of the busy machine, over 1 GB of huge pages:

| | |
|---|---|
| A miss that depends on the one before | 330 ns |
| One of 4, 8 or 16 that do not | 96, 53, 39 ns |
| Copying runs of 600, 2,400 and 9,600 bytes | 4.3, 6.9 and 10.3 GB/s |
| Those, having touched the runs' lines ahead, in any of three orders | From a sixth slower to a fifth faster |

The mix copies 18 KB an operation, mostly in runs of a few hundred to a few thousand bytes, which takes 3 to 4 µs at best. A nearest search has about 15 misses in a row. Neither a denser tree nor rounded boxes would remove one of those: they
would save about 30 lines that come in parallel, or 0.3 µs. So they were not built.

## The rig

Two builds each have a server and a client, on the same cores, with 5 million items. They take turns at the same 2,000 searches, 200 times, with 64 in flight. A figure is the median ratio of the threads' CPU time. Two like builds gave 1.000 ± 0.03
while the machine's other cores were busy, and ± 0.014 in the best run. **It does not resolve 1%,** since the neighbours share the cache. The index alone, with several builds in one process, resolves about as well.

## Each change

| | Query thread | Client | |
|---|---|---|---|
| Reno in place of BBR | **0.87** | **0.91** | Kept. One run of 24 longer turns. |
| Send buffers that stay in the cache, a lock of one object, layers in an array, and the clock's last step in a field | 0.97 ± 0.03; 1.08 in a first, coarser run | 0.98 | Kept, though it is within the noise |
| A branch's arrays beside it, and blocks fetched before they are stored in a batch | 0.97 of the index alone | | Kept |
| Fetching the way to their blocks for 12 queued searches at once | 0.98 ± 0.014; without the blocks' neighbours, 1.00 | | Built and reverted |
| Java's usual inlining | 0.99 ± 0.03 | 0.97 ± 0.02 | The smaller limits stay |
| Touching all of a run's lines, or every second to eighth, ahead of its copy | 1.01 to 1.11 of the index alone | | |
| A reply goes through a warm array, so that its own need not be zeroed | | 1.03 ± 0.02 | |

**BBR paces.** It was this kernel's default, and it sends a large reply in several pieces with a timer between them. In a virtual machine each timer is dear. We had read that time as the cost of TCP.
Any process may choose Reno, and CUBIC behaves much like it on a short round trip. So a link whose handshake took under 1 ms now does (`CongestionControl`). **Where the default is CUBIC, expect no gain.** Longer links keep the default, because we could not test them.

**Fetching ahead** did what it should: finding the rows took a fifth less. But the walk cost nearly as much, probably since it reads keys that a search does not, and blocks that the search then passes by. It also had to read the index without its locks.

In the busy scene, the three changes that were kept gave less than the rig had. These are the two pairs of runs that lost under 10 s to their host. A third pair lost 166 and 277 s, and both builds failed calls at every rate.

| | 84cb7696e | 5a77b9919 |
|---|---|---|
| At 260,000 a second: query threads' µs | 38.8, 39.2 | 36.2, 37.6 |
| All of the servers' | 57.4, 57.5 | 59.0, 58.5 |
| Query p99, ms | 19.8, 17.0 | 9.3, 19.8 |
| Write p50, ms | 105, 114 | 53, 74 |
| Answered of 320,000 a second | 263,000; 284,000 | 320,000; 294,000 |
| Of 360,000 | 300,000; 301,000 | 343,000; not run |

So the most that it answers rose by 4% to 22%, and **the rate with a p99 of 10 ms did not clearly move.** The loops and their helpers took the time that the query threads had freed.

## Against 0.6.0

The same rig, with b78fd77d4's changes to reads. The gateway's rows have three servers and 600,000 items. Each cell is ours over 0.6.0's, within about 0.04 unless it says otherwise.

| | Servers | Client or gateway |
|---|---|---|
| Java: the nearest 10, without values | 0.70 | 0.65 |
| 2,600 items without values, in one reply | 0.95 | 0.94 |
| 14,500 without values, on average, mostly in pages | **1.23 ± 0.12** | 0.97 |
| 14,000 with values, of all layers; 19,000 of one | 0.65; 0.83 | 0.88; 0.97 |
| A get through HTTP; through Redis | 0.97; 0.94 | 0.99; 0.98 |
| Redis: the nearest 10; 110 | 0.76; 0.73 | 0.85; 0.84 |
| HTTP: the nearest 110 | 0.77 | 0.92 |

So [the doubts about gets and small searches](every-door.md) were the machine's noise and the gathering of huge pages, which these figures leave out. The first two rows are of earlier builds. All include Reno, which 0.6.0 does not choose.

**Pages without values began at 1.41 and 1.17.** Two changes helped, and were timed together:

- **The client no longer hashes most names.** A UUID, or an id of up to 15 bytes, fits the table's 128 bits, and four multiplications scramble it without loss (`NameCode`). SipHash had been a quarter of the client's time.
  Walking each reply once and not twice had shown no gain before that.
- **A later page stops its largest layer early.** Each layer used to read a page's worth, and cutting them all down took a tenth of the server's time.

The plain attempt that a paged search repeats is 4% of such a search, and about 0.1 µs an operation of the mix, so it stays. The rest is the row's 41 bytes against 25, where ids are short. A denser row for such replies was worked out and not built. It would save the kernel about 3.5 ns a row, cost the server about 2 and the client as much, and the rows would still be read
from memory whole. With UUIDs, rows are smaller than they were.

## HTTP

A search of 110 items took 160 µs in gateway and servers with 128 callers, on a machine whose other cores were all busy. **The aim of 65 is missed.** Of the gateway's time, a third is the text, a third the kernel, and the rest HTTP and the client.
The text already comes straight from the rows. Its three doubles are a tenth of the gateway's time, so no way of printing them could meet the aim.

| ns, the best of 12,000 rounds in each of two runs | Before | After | |
|---|---|---|---|
| A coordinate of up to eight decimals, in one step | 19.5, 19.7 | 9.6, 9.4 | Kept. Other doubles take 0.5 ns more. |
| A plain value of 125 bytes, tested and copied in one loop | 28, 29 | 34, 33 | Reverted |

## Against 0.6.0 again

Lookups, orders, routes and shapes have come since. Two clusters of three servers and a gateway, each with a million items and short ids, took turns on eight cores. A cell is ours over 0.6.0's CPU, as the median of 34 to 143 turns,
without compilers and disk threads. The middle half of the turns lies within 0.08 of it. The first run is of f740d671 after 40 s of warming, when its servers were still compiling. The second has the changes below, and 110 s.

| | First run: servers | Client or gateway | Second run: servers | Client or gateway |
|---|---|---|---|---|
| The nearest 10 | 0.76 | 0.71 | | |
| A circle of 250 items | 0.78 | 0.77 | | |
| HTTP, the nearest 110 | 0.86 | 1.04 | 0.78 | 0.94 |
| 7,000 items without values | **1.33** | 1.03 | 0.99 | 0.65 |
| 58,000 without values | **1.52** | 0.98 | **1.34** | 0.90 |
| A get | **1.06** | 0.97 | **1.05** | 0.99 |
| A get through HTTP | **1.10** | **1.11** | **1.06** | 1.02 |

**The new kinds of search cost the plain one next to nothing.** In a profile of the mix, the tests for outlines, orders and routes are 0.3% of the query threads and 0.3% of the client.

### Large answers

The worst gap had three causes besides the row's 41 bytes against 25.

- **A plain search gave each layer its share of a page's work,** as a page must, so that every layer gets as far. With four layers, one of which has 70% of the items, many of the trial's answers, which have 7,000 on average, did not fit. Each was cut down, dropped, found again,
  and sent in pages, for which the client must remember each name. A whole answer needs no shares. Now any layer may take all the work, and the search stops at the first sign that it will not fit. We had put that repeated attempt at 4%, and had missed that it need not fail.
- **The vector code was warmed after 10,000 searches of a thread,** which large searches take minutes to make. It now counts blocks.
- **The client wrote each name's 16 bytes to a slot at random,** which missed the cache and was a fifth of its time. They now lie in the order in which they came, and a slot has two bytes that say where. Alone, on a busy machine, in three pairs of runs:
  45 to 63 ns a name against 48 to 68 for 60,000 names, and 69 to 77 against 73 to 91 for 600,000.

The two runs above differ in their warming too. So the build with these changes also took turns with f740d671, after 70 s of it:

| After over before | Servers | Client | |
|---|---|---|---|
| The nearest 10; a circle of 250 | 0.99; 0.98 | 1.00; 1.00 | No change |
| 7,000 items without values | **0.82** | **0.62** | Mostly whole answers |
| 59,000 without values | 1.01 | **0.90** | Most are pages either way, so this is the table of names |
| 14,000 with values | 0.99 | 0.98 | Their bytes fill the page first |

The earlier warming of the vector code shows in none of these, since the small searches had begun it in both builds. **Its gain was not measured.** The plain loop that it replaces was 9% of the query threads in the first run's profile of the 7,000.

**Two gaps are left.** The largest answers without values cost the servers a third more, and both ends together 1.5% more. Sending, copying and the checksum are two fifths of the servers' time there, and go by the bytes. A get costs the servers 1.6 to 3 µs more. The gate's queue has
2% of a get, since its two requests each pass the gate once unparsed and once as a read. The rest is spread over the confirmation of the home's lead. Running such a read at once would change who waits for whom, and was not tried.

## What stands between us and the targets

One profile of 8 s of the peak's mix, at f740d671. Three servers and the client shared eight cores, and were all but saturated at 80,000 a second. The servers took 62 µs an operation and the client 25. **It is not the busy scene,** where they take 57 and 32, so only the shares carry over.
The servers had not yet found a spare core to warm their vector code on.

| A server's threads | Share | | Its query threads | Share | | The client | Share |
|---|---|---|---|---|---|---|---|
| Queries | 45% | | Finding the nearest | 24% | | The kernel | 25% |
| The loop | 25% | | Finding all in a circle | 9% | | A reply's own array: making, filling, checking | 17% |
| Helpers, which apply | 12% | | Copying rows | 16% | | The bench itself | 11% |
| The compiler | 8% | | The kernel | 21% | | Planning and sending a search | 9% |
| The log and other disk threads | 8% | | Parsing, leases, tallies, the clock | 12% | | Ruling out repeated names | 8% |
| The collector | 2% | | The rest | 18% | | The rest | 30% |

- **38 µs on the servers needs a third less, and no one part has that.** In the busy scene, query threads have about 37 of the 57 µs. A third of those is the index and a sixth the copy, and both [wait for memory](#what-memory-allows). A fifth is the kernel. Were parsing, leases and tallies
  free, that would save 4 to 5 µs. The stand-alone model, which keeps no account at all, takes 35 with its writes. So the target needs both of what the model has: searches without any account, and writes at a quarter of today's 20 µs. Or else answers must have fewer bytes.
- **22 µs in the client is near only when it is saturated,** so that calls share system calls: 22.5 here without the bench's own threads. Of its own work, the array for each reply is the largest piece. It is fresh memory, and so misses the cache whether it is zeroed or
  copied into first. Reusing arrays needs callers who give their answers back, which is another interface.
- **An HTTP search of 110 items takes 120 µs here,** 41 in the servers and 79 in the gateway, against an aim of 65. The gateway's text is a quarter of its time, the kernel a fifth, and measuring and sorting 8%. The rest is spread over HTTP, futures and the client, with no method above 3%.
  The servers and the gateway's kernel alone come to 58 µs, which leaves 7 for all else. So a gateway in a process of its own cannot meet the aim.

We built nothing for the plain search from this profile. No method outside the kernel and the copies has over 3% of a query thread.
