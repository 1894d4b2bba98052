# The gateway

## One client on each thread

A query with 100 results must cost less CPU through HTTP, gateway and servers together, than it costs Redis. An empty round trip
already costs some 15 µs, and HTTP adds a second one, so there is no room for handing a request between threads. Each event loop
has its own client and its own sockets to the servers. The price is that four loops batch a quarter as well as one would.

## Encoding an answer

Three ways, on the same answer of 100 items with 128-byte values (24 KB of JSON). All are in `EncoderComparison` at 77c2bee.

| Way | µs |
|---|---|
| An object for each item, then Jackson's mapper | 44 |
| Jackson's generator, straight from the rows | 34 |
| Our own writer, with Jackson's double formatting | 22 |

We kept the last, for items only; all other JSON is the generator's. It checks UTF-8 and escapes in one pass, eight bytes at a time.
We expected a wider gap. In the gateway's profile the kernel's socket calls take 41%, doubles 16% and strings 6%.

Doubles grew to 27% of the gateway's time on answers without values. `Doubles` prints those from 0.001 to 10 million by itself, in 23 ns against the
library's 36; we had expected a third of the library's time. It matched `Double.toString` on 120 million numbers. Its first version began at 1, and
left London's longitudes on the slow path.

Distances are printed in full. Rounding them would be cheaper, but two items could then look tied and out of order, and an item on
the rim could look outside it.

## Against Redis

`bench peers --peers redis --items 1000000 --trials 'circle-100(-single)?'`, CPU in µs for 100 results. HTTP is never pipelined: the gateway
serves a connection's requests one at a time, and few HTTP clients can pipeline. Redis is timed both ways.

| Servers and gateway on | HTTP, gateway + servers | Redis, not pipelined | Redis, pipelined |
|---|---|---|---|
| 3 cores, so one gateway thread; load on 1 core; one run, rounds of 3 s | 203, 83, 73, **65** | 104 | 93 |
| A quiet machine, at 6b89623; best rounds of three runs | **123-145** | 116-128 | not recorded |

The target is met in the first and missed in the second. Two causes are likely, and we have not separated them. The gateway's compiler needs some 10 s of
load, as the first row shows. And with more cores there are more gateway threads, each of which sleeps between requests and shares fewer system calls.
Once it is warm, sockets are about 40% of the gateway's time and encoding a third.

With [packs](packs.md), and a table for the whole parts of doubles, a branchless last digit and labels written as words, encoding 100 items without
values went from 20 µs to 14 at best, and by a tenth at the median of a busy machine. End to end the gain is within the noise. On an idle 32-vCPU machine, with three gateway threads, three runs each in turn of
`--cores 16-21 --trials circle-100-single --duration 1.5 --rounds 8`:

| | HTTP, gateway + servers | Redis, not pipelined | Redis, pipelined, on other cores |
|---|---|---|---|
| 2ea3eeb | 103, 119, 115 | 120, 133, 125 | 107, 126, 115 |
| 3f0f9ab | 105, 99, 115 | 119, 120, 132 | 110, 115, 115 |

So HTTP costs 12% to 17% less than Redis like for like, and from the same to 14% less than pipelined Redis. It takes five rounds to warm up. The gateway's
largest costs are the kernel's write of 12 KB with the caller's wake-up (28%) and the text (31%).

One run of f133400 on a busy machine, with servers and gateway on five cores (`--duration 1.2 --rounds 9`), gave 49 µs through HTTP against 83 for pipelined
Redis, and 4.2 µs against 12.5 for ten results from Java. Nothing since 3f0f9ab was meant to make either cheaper, so the ratio probably depends on the machine and its load. We tuned nothing.

## What calls cost

`GatewayTimings` (in launch's tests): a million items spread evenly, 128-byte values, three servers, a gateway of four threads, 32
closed-loop connections (4 for the largest calls), and Redis 8.8 on the same points. Redis returns ids and distances, no values.
CPU µs for each call. **The 32-core machine was shared, at load averages of 30 to 125**, and each figure is one window of 2 to 6 s after
as long a warm-up, so the small calls include some compiling. Only the comparisons within a run mean much.

| Run | HTTP, 100 results: gateway + servers | Redis, same run |
|---|---|---|
| 8 connections | 159 + 91 = 250 | 261 |
| 32 connections | 117 + 54 = 171 | 332 |
| The same, with a page and its end encoded in one step | 104 + 43 = 147 | 242 |
| Four more, at load averages of 53, 83, 127 and 51 | 209, 241, 204, 183 | 224, 279, 260, 405 |

| Call | Gateway | Servers | Redis |
|---|---|---|---|
| HTTP near: 10, without values | 56 | 33 | |
| HTTP near: 1,000; sorted; without values | 542; 660; 379 | 177; 198; 141 | |
| HTTP near: 100,000; sorted | 73,000; 125,000 | 22,000; 29,000 | |
| HTTP box: 100; 1,000 | 117; 599 | 51; 188 | |
| HTTP count: 100; 100,000 | 62; 19,000 | 47; 10,000 | |
| HTTP nearest 20 | 92 | 45 | |
| HTTP get; put; batch of 1,000 | 162; 186; 4,400 | 91; 630; 69,000 | |
| HTTP status; metrics; health | 116; 346; 22 | 61; 144; 0 | |
| GEOSEARCH radius: 10; 100; 1,000; 100,000 | 54; 79; 294; 53,000 | 33; 44; 142; 11,000 | 45; 242; 1,439; 253,000 |
| GEOSEARCH box: 100; 1,000 | 71; 304 | 39; 136 | 224; 2,259 |
| GEOSEARCH nearest 20 in 2 km | 58 | 32 | 1,424 |
| GEOPOS; pipelined | 89; 42 | 65; 14 | 19; 2 |
| GEOADD; pipelined | 304; 69 | 769; 161 | 37; 9 |
| ZCARD of a million | 278,000 | 128,000 | 22 |

What the timings changed:

- BYBOX searched the circle around its box, and cost twice what a radius did for the same 1,000 members (1,422 µs against 698, in one
  run). Searching a box made them equal (440 against 436).
- 32 pipelines of 32 searches each were refused by the servers as overload. A thread now runs 64 pipelined searches at most, and
  the rest wait in their sockets.
- ZCARD read every id, since only a client can tell that a moving item was counted twice: 207,000 µs for a million in a later run. An item has one
  home wherever it is, so the homes now count, and the same call from Java takes 860 µs. A home makes its counts when first asked, and keeps them in memory only.
- Sorting 100,000 rows cost the gateway twice as much as sending them. The client now sorts longs; 10,000 rows take it 0.6 ms.

We did not build a write that keeps the value, for GEOADD. Pipelined, that costs 124 µs, and GEOPOS, which is its read alone, 16; the rest is the write, a move between
ranges. A home holds no value, so such a move would need one more step between servers to fetch it, to save an eighth at best.

The Java client's calls, in µs as client + servers, 128 in flight (4 of the large), on four cores of a busy machine:

| Call | Small | Large |
|---|---|---|
| Search with values: 100; 10,000 | 15 + 21-29 | 1,600 + 1,700 |
| Count | 7 + 14 | 460 + 520 |
| Nearest | 16 + 44 | 1,400 + 6,000 |
| Get; export, for each item | 10 + 22 | 1.0 + 2.3 |
| Put; batches of 1,000, for each write | 5 + 155 | 4.5 + 85 |

On the command line, a million items take 2 s as JSON, 2.5 s as text and 2.6 s as an export. The worst gap there was [start-up](launching.md).

## Two targets that were left

**HTTP at 80 µs for 100 results.** With a server of 15 million items, a gateway and 32 connections all on two busy cores, an answer of 28 KB took 81 to 90 µs in the gateway and 44 to 50 in the server.
Without values it took 66 and 33. The gateway's profile is flat: system calls 24%, strings 14%, doubles 8%, reading the request 8%, and ordering the rows 7%. Free text would still leave 107 µs.
Copying strings two words at a time took 6.0 to 6.4 µs an answer against 5.8 to 6.8, in a test by itself, and is in no commit.

**A pipeline that alternates `GEOADD` and `GEOPOS`.** Once warm, 500 of each took 2.34 s. The writes alone, one after another, took 2.29, and all writes followed by all reads 0.19. So the only gain
would be to overlap writes that have a read between them. Only consecutive writes may be seen out of order, so a program may rely on such a read as a barrier. The promise stays.

**Both on a quiet machine of 32 cores**, with `bench/measure doors`, three runs of each release in turn:

| | 0.4.0 | c0c92910 |
|---|---|---|
| HTTP, 22 KB an answer and 32 connections: gateway and servers, µs | 123; 123; 120 | 132; 119; 131 |
| The pipeline's first try, s | 2.67; 2.52; 2.55 | 3.19; 3.06; 3.42 |
| Its fourth | 1.73; 1.64; 1.33 | 1.89; 1.99; 2.27 |

HTTP has not moved. The same load cost 47 µs in one run with all processes on three saturated cores of another machine, with 500,000 items in place of 4 million. So the work fits within the target, and we take the rest for the sleeps and wake-ups of
threads that each have a core. That was not profiled.

The pipeline is **a quarter slower than in 0.4.0**, and both were still getting quicker with each try. On three busy cores, in turns, the last twelve of 16 tries had medians of 2.1 s for 0.4.0 and 2.4 now, and 2.4 with G1 in the servers. We took that to clear the collector, wrongly:
[finer turns](lone-write.md) show a gap of 5 to 9%, more than half of it ZGC's. Each pair is a write of two commits and two reads, one after another.

## Slow callers

Every connection charges what it holds to one allowance, and its first 16 KiB are never refused. With a 256 MB heap, 300 callers
asked for 400,000 items and read nothing: 14 were served, 286 got 429, small searches took as long as before, and the stalled
connections were closed after 75 s. At first every streamed answer was charged for the client's read-ahead, so a finished answer of
250 KB took 4 MiB; now only an unfinished one is.

A small search that shares its gateway thread and its only server with a stream is slower: p99 25 ms against 5.6 ms, over TLS on the
shared machine. We have not separated the gateway's share from the server's. Smaller pages are the first thing to try.

Redis clients often write a whole pipeline before they read, so the usual rule, to stop reading once the socket is full, would
deadlock them. A Redis connection may leave 32 MiB unread.

### Callers that do not read

That allowance had holes. A reply that was not streamed was counted but never refused, so 3,000 unread GETs of a 1 MiB item asked for 3 GB, and
`/healthz` timed out for 8 s. Half-sent heads, decoded pipelines and the kernel's send buffers were not counted at all, and a Redis length was charged before
any of its bytes came. The load below is 3,000 such connections against a 512 MB heap, on a shared machine with a load average near 30, one run each.

| Step | Slowest `/healthz` | |
|---|---|---|
| Before | over 8 s | |
| Count all bytes in one handler, refuse replies, evict stalled callers | 5.8 s | 3,000 sorted searches of large values still ran the heap out |
| A window on reads in flight | 2.4 s, and over 8 s under a profiler | The heap holds |
| Let Netty accept 4,096 connections a turn | 0.3 to 7.9 s in many runs | No effect; one good run misled us |
| Accept on a thread of its own | 0.06 to 0.55 s in seven runs | Small reads took up to 2.8 s |

We guessed that refusing replies would be enough. But a read's size is unknown until it has come, so the gateway still fetched the 3 GB, all at once.
A fixed limit on reads in flight must be about 16 for such values, which would starve deep pipelines, and stop everything behind 16 reads of a range that is down.
Hence a window that follows demand and the size of results, and forgets reads after half a second. Its weakness is a flood of large reads that comes while many small ones
hold it wide open. The last delay was not memory at all: the listener's queue, seen with `ss`, held 2,500 connections and lost about one for each turn of the busy loop, and the probe stood behind them.

| Who gives way when memory is full | |
|---|---|
| The newcomer (429) | 128 silent callers shut out every large request for 75 s |
| Nobody: requests wait | The same, with timeouts in place of errors |
| Whoever moved least recently, at once | Healthy readers would cut each other off under an honest overload |
| Callers a second behind 256 KiB/s, then the newcomer (chosen) | Large requests were refused for the first 1 to 3 s of a flood, but for over 9 s of one of sorted searches, whose callers kept taking the freed room. A slow caller is left alone while memory is free. |

Netty's idle handler took a 15 MB reply for one write that never ended, and cut off a steady reader. Output now leaves in slices, and each counts as progress.

The counting and the window cost little. With one thread, on the same servers and in turn, four warm rounds of gateway CPU in µs:

| | Before | After |
|---|---|---|
| HTTP, 100 results | 80, 72, 60, 71 | 83, 66, 55, 70 |
| GEOPOS, pipelined | 14.2, 13.7, 11.8, 11.6 | 16.0, 13.2, 15.5, 12.7 |

## Gzip

Go's client and Python's requests ask for gzip by default, so packing every reply would tax most callers' everyday searches. Replies are packed from 32 KiB,
which is above an answer of 100 items, at zlib's fastest level. An answer of 4.6 MB came to 1.4 MB. We did not measure other levels or thresholds.

## Redis's geometry

Redis's radius alone does not give Redis's distances, since Redis also snaps positions to a grid. We store the exact position and
snap it on reading, search 0.35 m wider, and filter with Redis's formula. Storing the snapped position would have been simpler, but
HTTP would then return a position that nobody wrote.

The comparison with a real Redis first failed on the order of members at one distance. We guessed that Redis leaves them in the order
of its set. That holds for some replies and not with COUNT, so the test now compares tied members as a set.

The RESP decoder is our own, since Netty's has no RESP3 and no limit on a whole command.

## Web pages in the operator's browser

Requiring `Content-Type: application/json` is the usual guard against forged requests, but it breaks `curl -d`, and does nothing
against DNS rebinding. The gateway looks instead at headers that a page cannot set: `Origin`, `Sec-Fetch-Site` and `Host`.

## Drawing ranges

A range is a stretch of curve, whose outline has dozens of cells and may cross a pole or the antimeridian. The page draws no
outlines. It finds each pixel's place on the curve, once for a tile, and colours it by a search in the list of ranges. The status then
needs only two keys for a range, and a covering is drawn by the same code. A test holds the page's curve to the server's.
