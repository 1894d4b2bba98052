# What a search costs its server

## The problem

The aims were 35 µs of server CPU for an operation of the peak mix at saturation, from 62; a half, a fifth and a tenth of Valkey's CPU for 10, 100 and 1,000 results with values;
and 80 µs for 100 results through HTTP. A study had put 7 µs on writing rows twice, and a third of a circle on the blocks' layout.
The nearest N have [their own entry](nearest-selection.md), which also says how the index was timed. Every figure here is from the same busy machine.

## Where the time goes

One server's query threads, with 50,000 operations a second on three servers and six cores, at 4ff2b139:

| | Share |
|---|---|
| Finding the nearest; all in a circle | 23%; 11% |
| Copying rows into the reply | 16% |
| Encoding, with the second copy and the checksum (4% of these) | 6% |
| Sending | 19% |
| Waking; receiving and decoding | 5%; 8% |
| Locks, some of them counted above; tallies of load; the lease's claim | 2.4%; 0.8%; 0.5% |

## Each change

| Change | Gain by itself |
|---|---|
| Short ids of one length are joined a word at a time (beb56c6b) | A circle of 410 rows, 25.0 to 23.1 µs in the index |
| Values' lengths in a loop of their own, and a circle's cell found once | 25.4 to 25.0 |
| A polygon's rows are tested by the edges between each and the one before (1a394072) | A new polygon of 12 vertices round 330 rows, 307 to 174 |
| A box's rows are read without decoding the packing for each | 17.6 to 15.9 |
| Replicas in flat arrays, no lock to choose a read's lane, and the reply built once (7bfb4656) | Not timed alone. Those lookups were 7% of a search for 10 results, but 0.7% of the mix. |
| The coverer's two questions about a cell share one answer (227a4639) | 180 to 174 |

In the whole mix all this, with the new nearest search, **is lost in the noise**: 79.3, 77.1 and 77.3 µs an operation without it, and 83.8, 78.4 and 79.4 with it, in turns, the last pair under a profiler.
The mean of the search stage was 27 and 27 µs without, and 27 and 24 with. No answer was wrong.

## Wrong guesses

**Writing rows once gains 0.1 µs, not 7.** The first copy waits for memory, and the second runs in the cache. A model copied runs of 1,900 bytes from cold blocks into a direct buffer, with the checksum:

| Bytes | Through an array | Directly | The first copy alone |
|---|---|---|---|
| 5,700 | 1.47 µs | 1.39 | 1.14 |
| 19,000 | 4.67 | 4.57 | 3.87 |
| 190,000 | 47.4 | 43.9 | 37.3 |

That is 2.5% of the largest such answer at best, for a way round Protocol Buffers and a socket's buffer taken under the ranges' locks. It was not built.

**A flat layout gains little for circles**: the study's prototype took 12.4 µs where the blocks take 12.9, in one process.

**A covering is part of the protocol.** Covering a small polygon by its circle's grid took its search from 174 µs to 84, and every test passed. But a client asks until its own covering is
answered, and a server answers only the ranges that its own meets. For 170 of 1,000 small triangles a new client could have wanted ground that a server of 0.4.0 never answers.
It was taken out (227a4639), and a test now pins the coverings. It can come back behind a version.

A grid of 2 by 2 for circles saved about 0.3 µs, and has the same fault.

## Against Valkey

`bench peers --values --items 1000000 --duration 1 --rounds 6`, Valkey 9.1 `WITHHASH`, servers on six cores. One run each, the first under a profiler, and other parts of
the system changed in between. So these show where we stand, and not what was gained.

| Results | Ours, Valkey before, µs | Ratio | At 4ff2b139 | Ratio | Aim |
|---|---|---|---|---|---|
| 10 | 22.7, 24.5 | 1.1 | 14.8, 20.7 | **1.4** | 2 |
| 100 | 39.2, 174 | 4.4 | 26.0, 140 | 5.4 | 5 |
| 1,000 | 173, 1,063 | 6.1 | 143, 1,035 | **7.3** | 10 |

For 10 results the index alone takes 3.5 µs. The rest is the request, in which only the kernel has over a tenth. For 1,000, the aim is about the roofline: reading 190 KB from
memory takes one core 37 µs, the second copy and checksum 10, and the kernel about as much as both. Unpacking UUIDs is 3% of the query threads in these trials.

**Those ratios did not hold.** One run of a later build on the busy machine gave 0.9, 4.5 and 6.5. On 32 idle cores, [three runs of 9f5f40d0](../docs/performance.md#against-valkey-and-postgis) in turns with 0.4.0 had
medians of 0.6, 3.0 and 5.2, against 0.9, 3.4 and 4.9. The loss for 10 results was not profiled. It may be [the price of waking more threads](read-latency.md#the-price). The other figures of those runs:

| | Results | 0.4.0 | 9f5f40d0 |
|---|---|---|---|
| Our client's µs | 10 | 24, 19, 18 | 27, 22, 26 |
| | 100 | 32, 26, 26 | 37, 35, 35 |
| | 1,000 | 144, 125, 115 | 150, 118, 131 |
| Our searches a second, thousands | 10 | 109, 139, 152 | 125, 154, 130 |
| | 100 | 80, 95, 100 | 91, 102, 98 |
| | 1,000 | 20, 23, 25 | 21, 27, 25 |
| Valkey's server CPU `WITHCOORD` over ours | 10 | 1.2, 1.5, 1.4 | 0.9, 1.1, 1.0 |
| | 100 | 5.6, 5.8, 6.0 | 4.8, 5.7, 5.2 |
| | 1,000 | 9.7, 9.0, 9.7 | 9.2, 10.8, 10.0 |

## Other kinds of search

One server with 8 million items and random ids, which shared two cores with its client; 32 calls in flight, at random items. Server µs, best round. Repeated runs differed by a quarter.

| | Items | Without these changes | With them |
|---|---|---|---|
| A circle of 30 m | 21 | 19 | 16 |
| The nearest 20 of one layer; of all | | 23; 54 | 21; 51 |
| The nearest 1,000 | | 249 | 246, and 186 in another run |
| The nearest 20 where 30% match; 2% | | 30; 61 | 29; 57 |
| A circle of 500 m; a box | 2,600 | 434; 441 | 465; 454 |
| A polygon, still covered by the grid | 2,500 to 3,100 | 1,070 | 948, and 769 |
| A count in 500 m | 2,800 | 146 | 167 |
| A circle of 20 km; its count | 603,000 | | 77,000; 35,000 |

The worst gap now is the count, which costs the client another 50 to 150 ns an item. It must send every name, because an item in mid-move can be in two ranges, and the
range that it reaches never learns when it has left the other. If ranges knew that, a count from one server could skip whole nodes, and `may_repeat` could mostly be false.

## HTTP

100 results over 32 connections cost gateway and servers 142 µs, so **80 is missed**. In a profile of an earlier run the gateway's four threads had 35% of the time, and were
about 40% busy; most of the rest was twelve query threads, each woken for a request or two. Writing JSON was a fifth of the gateway's part. With one gateway thread and one server, 140 results
took 70 + 30 µs. So the aim needs saturated threads. Packing connections onto few threads would meet it in this trial, and leave a few heavy callers on one core. It was not built.

A search of 20 km, 174 MB of JSON, took 435 ms against 193 through Java, with everything on two cores. The gateway spent 39% on JSON, about 28% in the kernel and 20% on remembering names.
Nothing was changed there.
