# Every kind of search through every door

## The question

The short path was built for circles through the Java client. Most users come through HTTP or Redis, and also ask for boxes, polygons, filters and single items. Is any of those dear, or dearer than in 0.6.0?

## The method

Three servers and a gateway share six cores, and the callers have two. The machine's other cores were busy. There are 600,000 items, each with a UUID, a value of 108 bytes and one field. 32 callers, or 8 for large answers, each wait for
their answer before they ask again. A figure is the µs of the servers and of the gateway or the client together, without compilers and disk threads, over 1 s. Like runs differ by a fifth.

| Search, and its results | Java: 0.6.0 | Now | HTTP: 0.6.0 | Now | Redis: 0.6.0 | Now |
|---|---|---|---|---|---|---|
| Nearest, 10 | 74 | 54 | 121 | 83 | 87 | **98** |
| Nearest, 1,000 | 421 | 384 | 1,270 | 1,010 | 860 | 774 |
| Circle, 110 | 76 | 72 | 195 | 159 | 155 | 127 |
| Circle, 5,000 | 1,066 | **1,235** | 4,674 | 3,022 | 3,720 | 2,538 |
| Box, 110 | 70 | 68 | 200 | 148 | 157 | 140 |
| Box, 5,000 | 1,052 | 1,066 | 4,060 | 3,125 | 3,031 | 2,512 |
| Polygon, 110 | 393 | 166 | 508 | 240 |  |  |
| Polygon, 5,000 | 1,790 | 1,437 | 4,459 | 3,902 |  |  |
| Circle with a filter, 110 | 121 | 114 | 280 | 187 |  |  |
| Circle with a filter, 5,000 | 4,239 | 3,670 | 8,046 | 6,634 |  |  |
| Get, 1 | 128 | 101 | 172 | **220** | 162 | **202** |

That is one run of each, in one turn. The four bold figures were timed again, in two more pairs of runs, as 0.6.0's and then ours:

| | First pair | Second pair | An earlier pair |
|---|---|---|---|
| Java, a circle of 5,000 | 1,301; 2,062 | 1,126; 1,185 | 1,347; 1,134 |
| HTTP, a get | 212; 251 | 142; 234 | 197; 185 |
| Redis, a get | 167; 214 | 146; 162 | 173; 166 |
| Redis, the nearest 10 | 96; 106 | 78; 87 | 91; 80 |

**So gets through a gateway, and Redis's smallest searches, were slower than in 0.6.0 in three pairs of four.** A further pair was counted by thread. An HTTP get took 105 µs in the gateway, 59 in query threads and 88 on the loops, against 101, 58 and 87.
The servers' threads that [gather huge pages](huge-pages.md) added 12, since the data had just been loaded, and the earlier pair's build had none. In a last pair a get took 177 against 0.6.0's 181. Redis's nearest 10 took 120 against 133 in the one, and 82 against 69 in the other.
So the huge pages explain some of the gap. The rest was the busy machine: [in short turns](read-path.md#against-060), none of the four is slower.

## The worst gap: polygons

A polygon of eight corners cost four to five times as much as a box with the same answer. Its covering took 72 µs in the client and as much again in the server, since S2 tests dozens of cells against the outline.

Both ends must agree on a covering only when an answer is put together from parts. So the short path now takes the covering of the circle around a polygon, if all of that lies in one range.
The table has a first version, which took it for any polygon of up to 2 km. **That broke promise 5:** the circle met further ranges, whose servers were pinged as witnesses. `meander check` caught it, and the simulator, which does not judge a polygon's
servers, had not. `LocalPolygonScenarioTest` now does. A polygon near the edge of a range pays for its covering as before.

Boxes and polygons also take the client's short path now. What remains is checking the polygon at both ends, 16 to 23 µs each, and testing the rows near its edge.

Two smaller things came from the same profiles. Sorting was a fifth of a `GEOSEARCH` of 5,000 members, and now sorts longs as the client does. And JSON copied each value once more if its item's id was a packed UUID, which was a tenth of the encoding.

## HTTP's aim

**65 µs for 110 results is missed.** Of about 135 to 165, the kernel alone has some 50: the gateway sends 28 KB, and it and two servers each wake for a search or its ping. The text takes about 22, or 200 ns for an item with three doubles.
[Gathering](gathering-reads.md) would save some of the wake-ups, at the same price as in the client.

## Turns by grant

A gateway served its callers in the order in which their answers came. So under a flood, a small search waited for all the flood's encoding at each of its steps. Servers already gave grants turns, which did not help here.

Encoding now goes through a queue with a line for each grant (`EncodingQueue`), in slices of 250 µs between which the thread reads its sockets. Reads that wait for the gateway's window take turns too. A smaller window for each grant
would have been simpler, but slows a lone grant on a long round trip. The queue leaves no time unused.

One quiet caller, beside 64 of another grant, on a gateway of one thread with TLS. Each cell has two runs of 3.5 s, as p50 / p99 in ms.

| The flood asks for | Before | After | Through another gateway, after |
|---|---|---|---|
| Nothing | 1.0 / 3.9, 1.3 / 4.2 | 1.5 / 4.8, 1.0 / 3.7 | |
| 1,000 items each | 15.5 / 40, 17.2 / 47 | **3.1 / 14.5, 2.7 / 26** | 1.5 / 8.7, 1.3 / 8.5 |
| A filter that no item passes | 0.8 / 11, 1.3 / 13 | 1.4 / 12, 1.1 / 9.0 | 2.0 / 11, 1.1 / 8.9 |

The flood of large answers got 21,300 and 21,700 of them before, and 16,300 and 22,700 after. The median is mended, but **the tail is still three to seven times calm.** Replies still queue on the thread's links to the servers. Also, a sorted answer is sorted in
one piece, a Redis reply is written in one, and `POST /v1/reads` does not use the queue.

## The peers, on the whole mix

`bench peers --mix` sets Meander against sharded Valkey and replicated PostGIS. An earlier driver for this hung in six runs of seven on Valkey 9.1, and the new one hung once too, while loading. Both sent `WAIT` and `WAITAOF` at the end of a large pipeline.
Valkey [never runs a command](https://github.com/valkey-io/valkey/pull/4531) that it had read only in part when the one before it blocked. `WAITAOF` is now sent by itself, and the same load then went through. That is one run, so it fits the cause and does not prove it.

On busy cores the ceilings moved eightfold between runs. [Performance](../docs/performance.md#against-valkey-and-postgis) has a run on a quiet machine. That machine lacked PostGIS, and the command then ended without its table, so each row is now printed as it is found.
Until that run, only the peers' answers had been decoded within the timed call, which flattered us.
