# Testing the rebuild of 0.7.0

A model that had written none of the new code tried to break it, on real processes of several builds on the way to 0.7.0. The machine was so loaded that a server's loop at times got 2% of a core. So answers were judged, and timings could not be.

## What ran

| Test | Size | Result |
|---|---|---|
| `meander check`, four runs | 20 of its 37 faults; 125,000 writes and 98,000 searches judged | No wrong answer, but [no run passed](#what-is-open) |
| Searches against brute force, with rims exactly through items: poles, the antimeridian, piles, ids that nearly are UUIDs, values of 1 MiB | 10,000 searches and 146,000 writes, by clients of both releases, during the next two tests | Held |
| Two rolls from 0.6.0, partly back, forward and through `upgrade`, with both gateways, feeds and old cursors | 20 kills, stops and pauses | Held |
| All servers killed in mid-write, and started with either release | 6 times, once during `upgrade` | Held |
| Searches of every shape among moving items | 8,837 searches, 5 faults | Held |
| `bench verify`; `bench` past capacity with a kill and a pause | 2,000 and 7,576 answers | None wrong. A second `verify` was stopped for time. |
| Request keys | 8,515 keys, 20 faults | Held |
| Writes that waited in a paused gateway, with a later write through another way in | 1,162 pairs | Held |
| Cursors past three restores of disks | 760, of which 223 stood for undone changes | All 223 expired, and so did 14 others. |
| Numbers and codes in imports; names of exports | 16 files, 12 names | As documented, but for one misleading note on a decimal of 22 digits |

## What broke

| Bug | Before | After its fix |
|---|---|---|
| A drop that had waited in a paused gateway deleted a later, acknowledged put of the same gateway. The put came between the test of the fence and the closing of the homes. | 10 of 120 | 0 of 120 |
| A polygon's edge of just 180 degrees [crossed the pole](bugs/flat-map-shapes-were-misread.md) in a ring that was drawn for the map | 48 of 549 shapes | 0 of 301 |
| The fence refused ordinary writes to one item: 16 connections that patch a field each, across two kills | 333 of 656 | 0 of 373 |

## What is open

- The fence still refuses writes that a gateway of 0.6.0 takes: 9 of 44 such patches on a starved gateway, and 197 of 800 commands of two pipelines across two kills. After a pause of the servers it makes the older of two writes, and refuses the newer.
- The one run of `check` that finished held every promise but the fourth. Beside a broken link, two gets failed as `overloaded` after 33 ms, at 500 calls a second. Two outages outlasted their 30 s, and one error did not name `vouch`.
- Two runs ended when `recover` ran out of time, and one was stopped by hand, which cut off its record. In that one a search of 44,342 contacted a server that did not hold its ground, which is unexplained.
- Starvation probably explains the slow cases, but 0.6.0 was not run beside them.

Not tried: TLS, grants and their limits at the gate, Kafka, the live map, `check --cold`, `--import` and `--backups`, and loss of power. [The second pass](#the-second-pass-streams-shapes-and-the-archive) covers some of those.

## Changes to existing tests

These were read up to 520e49ba. No checker's rule was loosened, and the changes not listed here follow new interfaces or are stricter.

| Test | How it is looser or different |
|---|---|
| `NoRoomForRowsScenarioTest` | A case that passed in 0.6.0, a cold search within a short timeout, is now expected to fail. |
| `ScaleTest` | It no longer bounds the messages after the restart, where it failed. It bounds three later phases, by 1.2 times in place of 1.5. |
| `GroundIndexTest` | A row's overhead may be 45 or 50 bytes, not 30, and 55 with UUIDs, not 32. |
| `OverloadTest` | Up to 3,072 reads may be in flight, not 1,050. A refusing range must be asked 10 to 100 times, not 50 to 500. |
| `ReadQueueTest` | A loading server now refuses a backlog, where two tests required it not to. |
| `FeedScenarioTest` | A cursor may have under 80 characters, not under 50. |
| `GoodputScenarioTest` | A refusal by the client counts too. |
| `RulerTest` | The error's bound is the code's own, not a constant. It also tests the rim exactly now. |
| `OutageScenarioTest` | Nine servers may need a `vouch`, where they had to. It has more seeds. |
| `HungUpCallersTest` | Its new case has a retention of ten minutes. |
| `SharedRequestScenarioTest`, `KeptRowLimitsScenarioTest` | They wait, or place ranges again, before they begin. |
| `ProposalBatcherTest`, `DoubtfulRowsScenarioTest`, `FullRecorderScenarioTest`, `CommandMemoryTest` | Another load, moment of the fault, expected error and command, in that order |
| The simulator | One seed in four now has request keys, which changes those runs. |
| Deleted with their code | Tests of the old windows, the gateway's guesses, rival Kafka tasks, and cluster versions 2 and 3; four mutations of those guesses gave way to those of the fence. |

Three promises are weaker. A write that a pipeline keeps unread for over 15 s is now a stated exception to the order of writes. A Redis pipeline's reads and writes of different members may take effect in either order. Writes that contend for one item may be refused.

## The check starved its own clients

A short `check` on four cores failed once: a write ended 1.11 s past its timeout, where 1 s is allowed. It was in the first seconds, while six cold servers wanted far more than the four cores, and one client thread of the check got no turn for over a second.
0.6.0 is as short of time in that shape. The check's process is also the servers' network, so it is no fair stopwatch while they can starve it.
Its servers now run at a lower priority, and no limit, load or fault has changed. In one pair of runs the latest call was 164 ms late with that, and 810 ms without. A client that really is starved still ends calls late, which stays a known issue.

## The second pass: streams, shapes and the archive

Another model, which had written none of the code, tested four builds from 1e7b773c to 0e6bbb72. But for two runs, the machine was as crowded, so again only answers were judged. Most servers ran with the first compiler alone. No acknowledged write was lost.

| Test | Size | Result |
|---|---|---|
| Shapes, `inside` and `outside`, shared counters under `add` and `where`, and a feed, on three and five servers. Each answer was judged against its item's history. | 28 kills, pauses, cuts, wipes and old disks, 13 of them of all servers; 5,661 adds; every server took entries from streams | Held |
| An archive beside that, and restores of one layer to a second after each fault began | 47 kills of the archive; 14 restores, each killed and run again | Held |
| An archive in two shares: away within its room and past it, through a drop and refill, and through `recover` | 5 restores of the whole store | Held. It showed both gaps. |
| Contended shapes with expiry, drops, kills within drops, and `recover` in mid-write; then lookups against the layer's listing | 20 rounds of 600 lookups, 6 with `memory.mb=2` | No piece was left over or missing. |
| Shapes against Shapely in a gnomonic plane: poles, the antimeridian, slivers, up to 31,000 vertices | 481 shapes, 221,000 points; 1,150 searches of polygons and boxes | Held. Ten more were refused for an ambiguous edge at 180 degrees, as documented. |
| Random combinations of all options of a write, near their limits | 15,495 writes | Held after b9c6089f. Before it, the server stopped answering; the simulator had found that crash first. |
| Each pair of 16 kinds of write, the first of which waited in a paused gateway | 256 pairs | None undid the second. |
| A roll from 0.6.0, partly back and through `upgrade`; all servers killed in mid-write with either release | 9 restarts of one server and 6 of all; 106,000 writes by Java clients of both releases | Held |
| `check --import`, five servers | 4 faults, 19,950 rows | Held where exercised |
| `check --cold --backups`, five servers, with helper threads | 5 faults, 81,725 writes, 31,463 entries from streams, 4 backups | All held but promise 5, below. |
| The same on 0e6bbb72 and a quiet machine | 7 faults, 4 backups, 2 restores from the archive | All eight held. |
| `check --faults unmounted`, six servers, likewise | 3 faults, 157,204 entries from streams | All eight held. |
| The Python and TypeScript clients, through paused gateways, and for TypeScript killed ones | 16,958 adds | Each counted once, and a watch saw each in order. |
| The runbook for a wrong drop; a cut archive file; protected layers through every door and after `recover`; grants over TLS; the new features before `upgrade`; lookups of 250 MB | Single calls | As documented, or refused with the cause |

| Bug | Since |
|---|---|
| A restore to a time at which a layer was itself half restored gave 1,308 of its 20,000 items, and called that complete. | It is refused, which was seen on a real server. |
| Seven of 7,345 searches, all of them polygons, asked a server outside their covering. | None of 24,385 did after ae8fcea9. |
| `check --cold --backups` never got a whole base, so restored no time, and its report did not show that. | The report counts them. Not tried again. |
| The Python and TypeScript clients dropped a shape's geometry, and Python refused NumPy's numbers, even a version from its own frame. | Changed, and not tried again |
| `archive --show` listed times that the archive knew to be lost. `--only-missing` refused a grant. A bad `--as-of` printed a Java exception. | All three were seen to be mended. |

Still open:

- A `check --backups` that is stopped with SIGTERM leaves its `archive` and `backup` processes running.
- The TypeScript client sends half a surrogate pair in an id as U+FFFD, so two such ids name one item.
- A lookup's limit of 8 MiB holds for the server's reply. With outlines or large values, the client's own limit applies, and an answer of 143 MB passed.
- A `check` on the shared cores got no further than its first load, with 3% of a core for each server. Another was stopped for time after two faults, and not judged.
- One restart of all servers took two minutes. Their probes timed out in the test's own proxy, which was the likely cause: without it, seven restarts in the same test took seconds.
- A `check` on starved cores had failed in `unmounted`, since an error did not name `vouch`. That error came from a peer that was still out of touch with the returning server, which points to a slow start. On a quiet machine, all three errors named it.

Reading the streams against their nine rules gave no history that breaks one. Not tried: loss of power, stopped or wrong clocks, limits of grants, Kafka and the live map.

### Changes to existing tests, second pass

These were read from 41f234a3 to 12902c56. The parallel judge applies the same rules to a history that it only reads.

| Test | How it is looser or different |
|---|---|
| The simulator's `KeyedWrite` | A write that the fence refuses is repeated without a bound on tries, also after the load has stopped. |
| `check` | Servers run at a lower priority, which is easier on its clients' timeouts and harder on recoveries. `range.hot-writes` is 50, not 150, since machines of four cores now triple it. |
| `NoRoomForRowsScenarioTest`, `ImportScenarioTest` | A known issue must show in one of 5 seeds, not in the first; and in one of 120, not 12. The watch's case starts its history before the disks are slowed. |
| `OutageScenarioTest`, `PauseScenarioTest`, `WitnessTest`, `WriteFenceScenarioTest` | They place the planner, delay a witness or misdirect a step before they begin. |
| The mutation `recover-wake` | It now switches off all of waking, not only the refusal of batches. |
| The simulator | Some seeds now keep an archive, and streams change the timing of all. |
| `HungUpCallersTest` | Stricter: it has the default retention again. |

## Every fault, before the streams

`meander check --faults all,stopped-clock,wrong-clock` ran to its verdict on the servers of 41f234a3, for 35 minutes at a load of 60 to 150 on 32 cores. It judged 353,311 saved writes, and found no loss or wrong answer.
Promise 4 was violated three times: two recoveries took over 30 s, and one error did not name `vouch`. The last did not recur on a quiet machine, and the other two have not been tried there.
Judging its record of 1.9 GB on one thread had not ended after 3 minutes, which is why an earlier run seemed to hang. Answers, feeds and watches are now judged side by side.

## The third pass: lookups, the standby, routes and Parquet

A third model, which had written none of the code, tested builds from 7fe13f56b to about c1ac9b455. The machine's load was mostly 60 to 140 on 32 cores, so again only answers were judged. Most servers ran with the first compiler alone, and the histories
have only tens of writes a second, or at best a thousand. No acknowledged write was lost, and no server gave a wrong answer.

| Test | Size | Result |
|---|---|---|
| `meander check`, in short runs on eight cores, one with `--standby` | All 37 faults in 7 runs; 330,561 writes and 141,251 searches in the 6 that ended their load | Held, with the two exceptions below. |
| Lookups in pages, partial exports, orders and routes, each judged against the items' histories. Writes came through gateways of both releases, amid builds, removals, drops, expiry and splits. | 30 kills, pauses and wipes; 21,552 writes, 3,027 lookups, 83 builds, 45 exports, 799 orders and 799 routes | Held |
| The same lookups after an import that raced with two builds, a restore under another name, and `recover` | 4 runs, of which 3 had a recovery. Only the last had hints in its entries. | Held. No entry was left after the layers were dropped. |
| Entries in searches, counts and grids, through both releases | 1,040 calls | None showed. |
| A standby's items, versions and lookups against `complete_until`; then a gap, the loss of the source, and a promotion that was killed and run again | 4 runs, 18 faults of either cluster, 27 mirrors killed or paused, 72 drops, 2,382 readings of a whole layer | Held. `if_version` worked on, and an old request key got `outcome_unknown`. |
| Other commands at a standby: `restore`, `import`, `backup`, `archive`, a drop of `meander-restore`, and a standby of the standby | Single calls | None opened it to writes. |
| Grants with indexes, lookups, routes, mirrors and promotions, over TLS | Single calls | As documented |
| Orders and routes against brute force: poles, the antimeridian, ties, 64-bit numbers. Lookups of such values under 13 forms of condition, against searches. | 500 searches; 214 lookups, and 241 that were refused | Held |
| Parquet to and from pyarrow, DuckDB and GeoPandas | Round trips, and 29 foreign, edited or damaged files | Three were misread, below. |
| A flood of batches into an indexed layer, across a kill and a pause | 180,000 writes, of which 40,279 took effect | Each saved one was found, and no refused one. |
| A late drop beside a later put; cursors past three restores of disks | 120 pairs; 1,193 cursors, of which 399 stood for undone changes | No put was undone, though 4 were refused. All 399 expired, and so did 8 others. |

One run of `check` could not add its seventh server, since the port was taken by something unknown, and counted that against promise 4. That fault held when it was run again.
The run with `snapshots`, `close-snapshots` and `too-much-data` was stopped for time under load, so promise 1 is unjudged for those. Its record gives nine violations, all of its last 0.2 s, whose writes in flight it lacks.

### What broke in the third pass

| Bug | Since |
|---|---|
| A Parquet file whose primary geometry was `door`, and which also had a column `geometry`, was imported at the positions of the latter. GeoPandas writes that after `set_geometry`. | The primary one counts. |
| A duration of pandas in `ttl_s` was read as seconds, so a second became 11 days or 31 years. | Such a row is bad. Other writers' durations still cannot be seen. |
| An export whose points had been edited with pyarrow was imported at its old `lat` and `lon`, without a word. | A point that differs from them is no longer hidden, so it is treated as in any other file. Not tried again. |
| A route that passes one place thousands of times held up its gateway, which measured each row against every pass in one go. | Rows are measured in slices (`RouteRows`). |

For the last, 30,000 items lay under a star of long edges, and four callers made gets through the same gateway. Each figure is of one run on shared cores.

| Vertices, and limit | The slowest get before, ms | After | After, with both compilers |
|---|---|---|---|
| 2,000; 10,000 | 4,485 | 1,400 | 183 |
| 2,000; 20,000 and an order | 5,525 | 66 | 85 |
| 32,000 along one line; 5 | 2,040 | 1,645 | 115 |
| 32,000; 10,000 | Failed after 15,000 | Not run | Not run |

What remains is probably the servers': one ranked batch may measure 8 million edges before it gives up. The search itself is no quicker, and with 32,000 vertices it had no answer after 40 s. A limit on crowding, as polygons have, was not built.
It would refuse the track of a parked vehicle, however few items lie there.

Also open:

- `restore` and `import` at a standby printed "0 items" for the 15 s that they were given, and did not say why.
- One standby's lag grew to 38 s while its mirror was killed every 3 to 10 s and its servers failed in turn. In another run the first copy never ended under those kills. A mirror saves nothing within a page, and a page may have several drops, which is the likely cause.
- In the flood, 21% of the writes ended as `outcome_unknown`, on servers that were cold and starved. So the window's promise of a second or two was not tested fairly.
- GeoArrow's own encoding of polygons gives bad rows, with a message about lists of items.
- An export with `--fields-as-columns` whose fields have names such as `latitude` or `crs` needs options to be imported again, unless it is Parquet.

Reading the seven rules of the entries and the five of the mirror gave no history that breaks one. Not tried: a recovery of either cluster under a mirror, and loss of power.

### Changes to existing tests, third pass

These were read from 12902c56 to 58ee420ba, along with most of `bench peers`. No promise of 0.6.0 was weakened. Of the new ones, a lookup may now also ask its items' homes and former ground.
The promise of a promoted cluster's versions gained its exception for a clock that was ten years ahead.

| Test | How it is looser or different |
|---|---|
| `AdmissionTest`, now part of `WindowTest` | Two cases had lost their check that the queue was late, and one case had gone. All three are back. The known issue's case now must pass. |
| The simulator's lookups | Any "needs an index" was excused, so an index could have vanished unseen. A rule now forbids that after an acknowledged build. |
| `bench peers --mix` | The peers' answers were decoded within the timed call, and Meander's only when sampled. Now all are. A ceiling still takes the better of two runs, and has no bound on writes' latency. |
| `bench peers` | Its trials of moves, pages and the nearest N are gone, and with them the check that a move had arrived. The mix checks moves and the nearest N. |
| `bench ranks` | It does not check the order along a route, and allows `along_m` to be off by the route's width. `check` does both. |
| `LaggingSurvivor` | A replica that has left its range no longer counts as surviving ground. So a recovery may lose more, which is right. |
| `TieRules` | It skips searches with an order. A third of the check's sorted searches now have an order or a route, so fewer test the plain ones. |
| `UpgradeScenarioTest` | It checks the notice throughout, but no longer that the notice outlasts the problems. |
| `OutageScenarioTest` | It stops the background writes, and keeps the write from the third replica. That makes its state certain, and leaves out the case in which the third has the write. |
| `Rig` | `range.hot-writes` is 150 again, and a stopped check ends its commands. |
| `RedisShard` | Sound. Its writes wait up to 5 ms for a batch, which the manual says. |
| `SharedAddressScenarioTest`, `DoubtfulRowsScenarioTest`, `LaggingHomeScenarioTest` | Smaller pieces of a copy, and exact moments for their faults, so that they still reach their rules. |
| `Version4ShapesTest` | A get of a shape by 0.6.0 must now be refused, where it had to give a point. |
| `LateSearchCostTest`, `ImportScenarioTest` | Stricter: known issues must now pass. |
| `Result` | A bench's file with a missing member is no longer refused for that alone. |
| Deleted with their code | Tests of huge pages, of the choice of ZGC, of the stretching pulse, and of hot ranges on larger machines. No test now says which collector a server gets. |
