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

Not tried: TLS, grants and their limits at the gate, Kafka, the live map, `check --cold`, `--import` and `--backups`, and loss of power.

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
