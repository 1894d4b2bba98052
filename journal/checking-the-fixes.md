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

- Three staged shutdowns in `OutageScenarioTest` accept a `vouch`, where they required healing.
- `meander check` allows a `vouch` whenever a zone of two or more stays down.
- `AnswersTest` no longer checks that an outdated answer or a replaced disk counts as silent.

The first and the last have been mended since. The shutdowns now work out from the times of the stops which servers must heal, and `AnswersTest` has both cases again. Nobody else has checked that yet.

## What the fixes cost the main job

This is not known yet. We ran three servers with 6 million items at 108,000 operations a second, by turns with 0.5.0. The host withheld about 40% of the processor time, so both builds were overloaded. No answer was wrong.

| Build | Server CPU for an operation | Failed calls |
|---|---|---|
| d38268ba | 117, 117 and 114 µs | 325,000, 356,000 and 419,000 |
| 7befb089 | 138, 119 and 114 µs | 810,000, 342,000 and 302,000 |

## Leads that nobody has followed

- A paused survivor never came back after SIGCONT, once in about 35 rounds. Its log was not kept.
- With `checkpoint.ms=60000`, a loss of power soon after a drain needed `vouch` in two runs of four, and in neither of two on 0.5.0. The simulator has since [shown a cause](bugs/an-emptied-server-still-counts.md).
- Before `meander upgrade`, servers seem to accept the `recover` of 0.5.0, which lacks the new rules.
- A split skips a part that was removed before, and leaves its record of history. A new control leader that has heard from neither end of a copy may let a drain end early.
- One grant can fill the room for bulky receipts. Those counts also start anew with each restart.
- `anyHasFields` can wrongly say no across a restore of disks. A table's export then fails.
- Twelve servers with `memory.mb=3` were not healthy 120 s after their last fault. With `memory.mb=1`, half of the writes ended in doubt.
- One put of 300 KB ended 438 of 1,000 watches as `overloaded`, with starved readers.
- On a machine with a load of 110, `ShortRunTest` once had two probes that ended in doubt in an outage. That was before [its starvation](bugs/the-check-timed-its-own-threads.md) was ended.
- Some branches for cluster version 2 are still in the client and the servers. The scenarios of old drops use them to make a folder of that version.
