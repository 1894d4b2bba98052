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
