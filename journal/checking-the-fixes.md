# Checking the fixes of 0.6.0

Three models that had written none of the code tested 0.5.0 for an hour: the core, the clients, and the operator's tools. Four more then tried to break the fixes. Each bug has [its own entry](bugs/README.md).

| Part | Found | Held |
|---|---|---|
| The core, on 9 to 12 servers with two faults at once | 2, both calls that fail | 650,000 writes were saved once and in order, and none of 161,000 refused ones took effect. All 279 planted errors were caught. Six cores saved only about 1,200 writes a second. |
| Clients and the three ways in | 4, one a missed drop | 51 rounds of faults, with 53,000 gets and 540,000 events |
| The operator's tools | 7, two of them early expiry and one a wrong export | Nine restores of snapshots, and six recoveries |
| The fixes of recovery, disks and expiry | 2, one caused by a fix | 30 recoveries from a paused survivor, and 31 outages with one server dead |
| The fixes of Kafka, import and the gateway | 7, four caused by fixes | Kafka offsets of 0.5.0, through 85 drops |
| The fixes of feeds and grants | 4, all caused by fixes | A roll from 0.5.0 forward, back and forward, with none of 43,104 calls failed |
| The mends of those fixes | One had brought [a loss](bugs/old-copies-in-two-zones.md) back, and was undone | |

The machine's load was mostly 40 to 100 on 32 cores, so these runs say nothing of which calls fail under one fault.

Of the 85 scripts of older bugs, 76 held. Two lacked a build of 0.2.0, and one could not mount its disk again. One drops a layer during a restore, which is now refused. Three need `vouch`, two of them newly. One is in the fault model. One [ended a gateway](bugs/large-requests-at-the-gateway.md), as it does in one try of ten on 0.5.0 too.

Models that had not made the changes read the tests that were changed. They found two checks of who waits dropped from `OutageScenarioTest`, a cross-check of numbers narrowed, and an excuse in the simulator too wide. Those were made strict again. These are still looser than in 0.5.0:

- Three staged shutdowns in `OutageScenarioTest` let some servers wait for a `vouch`, where all had to heal. They say which.
- `meander check` allows a `vouch` whenever a zone of two or more stays down.
- `FullDiskTest` logs a third of the free space where it logged 14 MiB, and has lost two cases of a start on a full disk.
- Two expected failures of `GroundLimitsTest` became tests of their symptoms. A drop still turns some moves away once, and a repeated erasure still reads its range again.

## The second pass

Three new models tested a7183b2d for an hour, and four more tried to break the fixes that followed. The load was 5 to 60 for the first three, and up to 130 for the others.

| Part | Found | Held |
|---|---|---|
| The core | 2: [a slow network](bugs/a-late-server-kept-its-leads.md), and `explain` | Over 100,000 writes under 130 faults fitted one order, and all 148 planted errors were caught. No call failed under a drain, a join, or one kill, pause or cut. 3,000 queries sent packets only to owners. Heaps and disks stayed flat for 30 minutes. |
| Clients and connectors | 4: a hung-up write that undid a later one, two ends of a gateway, and a revoked token | 8 losses of power beside feeds, 5,068 watches beside 80 drops, and 56,684 writes through Kafka exactly once |
| The operator's tools | 3: two losses of history, and an export's heap | A roll with the client and cursors of 0.5.0, and two exports of 6 million items |
| The fixes of the gateway | 3, all caused by fixes, and all mended | 56 listings, 44 snapshots and 268 half-closed pipelines |
| The fixes of feeds, grants and Kafka | 2, and 3 by reading. Four were caused by fixes: three were mended, and one fix was undone. | A roll from 0.5.0, and three kinds of restore |
| The fixes of recovery and drops | 2 small ones | 94 drops through a roll, and 7 interrupted recoveries |
| The fixes of full disks and slow networks | 1, which is older than the fixes | 8 fillings of a disk, and 12 slow links |

Six of 10,000 fresh seeds failed on a7183b2d, from 20270109000 on. All were traced.

| Seed | Cause | |
|---|---|---|
| 20270111152 | [The check was wrong](bugs/the-routing-check-missed-a-new-replica.md) | Mended |
| 20270112001 | [`recover` stopped](bugs/recover-stops-and-must-be-run-again.md) | Fixed |
| 20270113213 | [A watch's first search outlasted the notes](bugs/a-watch-never-became-ready.md) | Fixed |
| 20270114160, 20270114493 | [A lagging copy lent nothing](bugs/a-copy-one-entry-behind-lends-nothing.md) | Fixed in part |
| 20270118903 | [A replaced disk was missed](bugs/a-lost-disk-was-missed-after-an-outage.md) | Fixed later |

Any change of code changes what a seed does, so only the first was run again with its fix. No tester has run the fixes for bad blocks, for fast or paused clocks in a recovery, for kept rows, hung reads, notes, receipts or Kafka, nor the mends of what the last four found.

The first and the last have been mended since. The shutdowns now work out from the times of the stops which servers must heal, and `AnswersTest` has both cases again. Nobody else has checked that yet.

## The third pass

On 272da704, `meander check` with every fault held all seven promises, over 410,567 writes and 37 faults. Of 154 scripts of earlier bugs:

- Three did not hold. One is in the fault model, and two losses of power need `vouch`.
- One reads Kafka's old `drop` records. It holds when it is adapted.
- Eight gave no verdict. Three need 0.4.0 beside 0.6.0, two meet settings or drops that are now refused, one is obsolete, one was too slow, and one lacked a spreadsheet program.
- The one for a torn append gave 49 changes of 50 once, and not in some 23 further runs. It ignores `more`, which may be why.

Three new models then tested 2ee31bec for an hour, and four more tried to break the fixes before and after it. The load was up to 100.

| Part | Found | Held |
|---|---|---|
| The core | 1: writes in doubt where a refusal is promised | 453,732 saved writes, 112,191 unknown ones, 2,398 drops and 180,681 answers fitted one order under 461 faults. All 377 planted errors were caught. One run's verdict on snapshots was put down to the checker, and not repeated. |
| Clients and connectors | 5, one a hung-up write that undid a later one. Three were holes in fixes, and one was caused by a fix. | Kafka under faults with 140,000 writes, and 119 variants of files |
| The operator's tools | 3, one of them old rows in the file of unsure items | A loaded roll from 0.5.0 forward, back and forward with no failed call. Backups of 0.4.0 and 0.5.0, 15 restores and 8 interrupted recoveries were exact. |
| The fixes of leases, drops and cold searches | 2, both writes in doubt | 52,000 reads with none stale, 1,323 drops with no write applied twice, and 4,094 cold nearest searches. Nothing shows that lease rule 9 ever fired. |
| The fixes of recovery and barriers | 1: an old row on no list, which 0.5.0 has too | 15 recoveries, 4 barriers through a rolling restart, and 6 old disks |
| The fixes of the gateway and Kafka | 2. One was caused by a fix, and is mended. [The woken worker](bugs/a-woken-kafka-worker-repeats-old-changes.md) stays open. | 40 half-closed pipes, six restarts of tasks, and an export in 64 MB |
| The fixes of the write path | 1, caused by [the pacing of large patches](bugs/patches-of-large-items-end-in-doubt.md), which was undone | 1.4 million writes in batches with none refused, through kills and a roll from 0.5.0. Of 22,427 writes under faults, no refused one took effect. |

Of 1,200 fresh seeds and those of CI, two failed, for [one cause](bugs/a-leaving-leader-offered-its-lead-to-one-voter-for-good.md). With its fix, 4,000 more passed on 85d8bc88.

Other models read the changes to existing tests. Three are looser, each for a reason:

- `HungUpCallersTest` no longer demands that a pipe is served if it waits 1.5 s, sends a last write and closes its sending side. Nothing tells that from a caller that has given up, so the pipe now gets errors.
- `FileDiskTest` bounds a count that it used to fix, since a group now goes by its first batch. `DamageTest` covers most of the difference.
- `meander check` expects a cursor to end once all disks are set back. A test shows that an ordinary loss excuses nothing.

`ScaleTest` no longer [blames a restart for what moves have done](bugs/a-test-blamed-a-restart-for-moves.md).

`ShortRunTest` now has a run in which helper threads apply entries and leaders sync before they send. Two counters prove that it reached both.

## What the fixes cost the main job

We ran three servers with 6 million items at 108,000 operations a second on 32 idle cores, by turns with 0.5.0, three times each. No call failed and no answer was wrong.

| Build | Server CPU, µs | Client CPU, µs | Query p99, ms | Write p50, ms | Write p99, ms |
|---|---|---|---|---|---|
| d38268ba | 125, 115, 116 | 61, 59, 63 | 2.9, 3.8, 2.4 | 14, 17, 12 | 151, 42, 32 |
| 204efe2a | 120, 112, 108 | 62, 61, 62 | 2.9, 2.7, 2.1 | 15, 24, 23 | 42, 73, 65 |

Processor time and queries are as they were. Writes took over half as long again in two runs of three, and we have not found which fix does that.

With 24 servers at 950 operations a second each (`thin`), 8ace0e95 and 0.5.0 are alike, and no call failed:

| Build | Server CPU, µs | Client CPU, µs | Query p99, ms | Write p50, ms | Write p99, ms |
|---|---|---|---|---|---|
| d38268ba | 634, 621, 612 | 144, 142, 142 | 3.1, 2.2, 2.3 | 9.6, 8.6, 8.8 | 26, 21, 24 |
| 8ace0e95 | 625, 628, 630 | 140, 139, 141 | 2.6, 2.5, 2.7 | 8.3, 8.6, 9.1 | 24, 24, 24 |

An earlier try of the first load told nothing: its host withheld 40% of the processor time, and both builds were overloaded.

## Leads that nobody has followed

- A paused survivor never came back after SIGCONT, once in about 35 rounds. Its log was not kept.
- [Redialling at other moments](bugs/a-silent-node-broke-its-successors-link.md) failed one call at a zone's return, and hid a mutation.
- From reading: a damaged log may pass for an old disk, so that moves are refused.
- From reading: `Backfill` skips the small layers while a dead server owes it anything.
- Deep Redis pipelines met "range is behind with its writes" in three runs of five, and in none of three before the gateway's fixes.
- Twelve servers with `memory.mb=3` were not healthy 120 s after their last fault. With `memory.mb=1`, half of the writes ended in doubt.
- On a machine with a load of 110, `ShortRunTest` once had two probes that ended in doubt in an outage. That was before [its starvation](bugs/the-check-timed-its-own-threads.md) was ended.
- Some branches for cluster version 2 are still in the client and the servers. The scenarios of old drops use them to make a folder of that version.
- In seed 20270111131 at 29783465, a range was first in line to be loaded for 60 s, while other reads were always under way. By reading, `Residency.loadWhole` puts each newcomer first, and a range that does not fit waits until no other is being loaded.
- From reading: `BulkLoad.writeRest` keeps a load's first deadline, which its inserts may renew. `HomeWalk` does not size its pages by the heap.
- A `recover` that is killed just after "Saving the items" can leave a file of unsure items that the last report does not name.
- A disk with no byte free once stalled two ranges for 2 s each, 6 to 10 s after its syncs had stopped.
- `GoodputScenarioTest` with six servers fails with one of seeds 1 to 8. It and `StormScenarioTest` may tip with any change of timing.
- One run of large patches found 1,500 items missing. Its loader ignored failures and began before the servers ran. With a loader that checks, none was missing.
- The first case of `SurgeScenarioTest` moves no replica, so its limit on the last move checks nothing.
- One seed of the full-size simulated surge fails 127,000 writes, and 50,000 on 0.5.0. Another fails none on either.
