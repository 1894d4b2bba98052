# The last check of 0.7.0

A model that had written none of the code made this check, and labelled its results. It follows [three earlier passes](testing-the-rebuild.md). No run lost an acknowledged write or gave a wrong answer.

The first runs were of 30bf7da5, on 16 cores with a load of 70 to 200, and outside `meander check` most servers had the first compiler alone. They judge answers, and say little of timings.
The last were of 6d4f239f, the release's code, on 32 cores beside the simulator, with a load of 50 to 110.

## What broke

| Bug | Found by | Since |
|---|---|---|
| `recover` logged its table of indexes in a range that was frozen for a merge. The entry was committed, and halts each replica that applies it. What a recovery knows of restores took the same way, in 0.6.0 too. | Seed 5000671000171 on 30bf7da5 | A frozen range's leader logs nothing but its thaw, whoever asks. `HinderedMergeScenarioTest` crashes without that, and the seed passes with it. |
| `import` and `restore` at a standby printed "0 items" for a minute before they said why. | The third pass | They are refused at once (`MirrorCommandsTest`). |
| `check/roll/run` could not build its next release, since its patch had not followed the streams. | Its next user | It ran to its end on 0a7202a0 with no failed call, at 300 calls a second. |

Each caller had been left to ask whether a range was frozen, and two of the recovery's did not. A check in those two would have mended the seed. The rule went to where all entries are proposed, so that no later caller can forget it.

### The stale entry

The simulator only counts stale entries in a run with faults. With that made a failure, seed 5000672000022 on 8eaf3a10 showed two:

| Time, s | What happened |
|---|---|
| 11.228 | A home that builds an index sends two entries over a link that lags. |
| 12.578 | A lookup finds them, since they have been sent again through another server. |
| 12.602 | The index has been removed, and the ground erases its entries. |
| 12.665 | The late copy is logged. Entries ignore floors, so it is taken. |

The rows belong to a number that no index gets again, so no lookup reads them. They cost their bytes, and were left so. The entry that was seen first had no seed on record, so it may have had another cause.

## The promises

The brief's five promises are the first five of [the guarantees](../docs/guarantees.md). "Own load" is a program outside the project, in which each item has one writer and each answer is judged against the states that its items may have had.

| Promise | Checked by | Result |
|---|---|---|
| 1. A saved write survives; 2. searches are exact; 3. a mover is in one place | `meander check` with all 37 faults; own load | Held |
| 4. Whole or nothing: no part of an answer, and refused means never | The same | Held |
| 4. Its bounds on time, and calls that go round a broken link | `meander check` | [Violated on starved cores](#meander-check), and held on 6d4f239f |
| 5. Only the covering's servers | `meander check` | [Violated once](#meander-check), and held on 6d4f239f |
| 6. The feed; 7. watches and fences | `meander check`; the roll; both HTTP clients | No change was missed or repeated. Two cursors [expired too early](#meander-check). |
| 8. Shapes; 9. lookups by field; the best by a field; routes | `meander check`; own load through nine kills, pauses and wipes of servers, gateways, the mirror and the archive | Held |
| Routes that pass one place thousands of times | 135 searches of nine kinds of tangle against brute force, with three kills, on 6e2f3a0b | Held |
| A keyed write counts once, and a repeat gets its outcome | Own load, which repeats each write in doubt and a tenth of the saved ones | Held |
| A restore to a time has the writes of a second before, and none of a second after | Three layers, restored to times within a kill of a server, of the archive and of all servers | Held, with their shapes |
| A standby shows no state from before `complete_until` | Its searches and both kinds of lookup, throughout | Held |
| `recover` with shapes and indexes, under a mirror | Two of the source's five disks wiped under load, and later two of the standby's three. Then 576 points and 24 values against the listing, in both clusters. | Held. No item of the source went back, and the standby ended equal to it, versions included. |
| The runbook for a wrong drop | As written, for an empty layer of shapes, and for an indexed one that had been written since | Both came back exactly. |
| The runbook for a lost region, and failing back | As written, with the source killed under load | Five items went back, none to before the printed time, which was 219 ms before the kill. Failing back lost none. |
| Versions after `promote` | 120 items, each under its own version and two wrong ones: after the promotion, after a kill of all, and after failing back | Held. Each new version was above all earlier ones. |
| The Python and TypeScript clients count a write once, and their watches miss nothing | 3,097 and 1,431 adds above 2^62, and 200 bookings, through ten faults of gateways and servers | Held, and no call failed |
| GeoParquet | Ten exports of moving items during those faults, read with GeoPandas and DuckDB; a round trip | Held |
| A roll from 0.6.0 fails no call | Four servers with TLS, on eight cores of their own: forwards, one back, forwards, `upgrade` and a restart. The Java client, the gateway and the grants were of 0.6.0. | None of 119,497 calls of the Java client failed, nor any over HTTP. A revoked grant stayed so. |
| Cursors of 0.6.0 go on | A feed and a watch through that roll and on to a new gateway; the first cursor again through both gateways | Each gave all 6,533 changes once and in order. |
| Kafka's offsets go on | The connector of 0.6.0 through a roll, then killed, and this release's on its offsets | 2,916 records, each once and in order |
| Folders of 0.2.0 to 0.6.0 open whole, and their backups restore | Three servers of each, killed with about 300 writes in flight; opened, upgraded and killed again. 0.2.0 has only an export. | Each item was in a state that it could have, with its version. |

Those figures are of the first runs. On 6d4f239f, the own load with its recoveries and runbooks, the routes, both clients and GeoParquet ran again, and held.
So did the roll, with no failure among 129,494 calls of the Java client. In a first try of that, the client's load ended before the roll did, so it gave no verdict. No call failed in it either.
The folders and backups of 0.2.0, 0.3.0, 0.4.0, 0.5.0, 0.6.0 held on it too, as did Kafka's offsets.
**Open:** in that run, a gateway refused to build an index a moment after `upgrade` had returned, as `invalid`, and said to run `meander upgrade`. Probably it had yet to hear of the new version. That was one of the eight tries that were judged, and was not mended.

Just after the folders of 0.4.0 had opened, one comparison of a search with the homes' count failed. The next search had one item fewer, and agreed. Most likely a delete in doubt ended between the two calls, which the test did not allow for.
An earlier try of that test never got its last cluster, since it gave a founder the addresses of servers that did not exist.

Not tried: real loss of power, the brief's 400 servers, a standby's or an archive's speed, and limits of grants beyond what the earlier finds have.

## Meander check

| Commit | Faults | Writes saved | Searches | Verdict |
|---|---|---|---|---|
| 30bf7da5 | `snapshots`, `close-snapshots`, `too-much-data` | 78,855 | 99,014 | All nine held. The third pass's nine violations, in a cut record, did not recur. |
| 30bf7da5 | 17 of disks and outages | 101,612 | 140,349 | Promise 4, four times: three outages outlasted their 30 s, and one error said that a server had yet to join, and did not name `vouch`. |
| 30bf7da5 | The other 17 | 147,166 | 84,644 | Promise 4, six times: beside a broken link of a client, gets were shed as `overloaded` after 2 to 3 s. Promise 5, once: a search listed a fourth server. |
| 0a7202a0 | 13 of links and lost majorities | 129,069 | 76,827 | All nine held. |
| 6d4f239f | 13, with `snapshots` and the outages of a site | 102,233 | 57,483 | All nine held. |
| 6d4f239f | 12, of disks and clocks, with `close-snapshots` | 114,458 | 61,233 | All nine held. |
| 6d4f239f | The other 12, with `too-much-data` and the broken links | 242,460 | 91,146 | Promises 6 and 7, once each: a cursor expired with no recovery to explain it. |
| 6d4f239f | Kills, a pause and a cut among 14 servers | 21,815 | 10,901 | All nine held. |
| 6d4f239f | Four faults with `--backups --standby` | 60,923 | 21,315 | No violation |

**Open:** both cursors expired during `stale-survivor`, after two of a range's three disks had been wiped, and 24 and 43 s before `recover` began. The error was "no server has the history of all ranges from then on", where the check allows only `unavailable`.
The recovery would have ended them anyway, and no gap was silent. But a consumer is told to start again while the third disk may still have its history. It was not traced. The run had `--seed 713`, with `too-much-data` and `majority-killed` just before.

On 30bf7da5, the gets took 0.2 to 0.5 s at the median just before and after that fault too. The search fits the shared wait for witnesses that f740d671 has since mended.

## The simulator

The plan was 10,000 fresh seeds, and **5,500 ran**. They were from all five families, and took 3 to 6 s of a shared core each. Batches that were cut off are not counted. One of those, the 300 from 4000676000000 on 6d4f239f, had not ended after nine minutes, and had reported no failure.

| Commit | Seeds | Failed |
|---|---|---|
| 30bf7da5 | 1,100 | 2 |
| 8eaf3a10 | 1,000 | 1 |
| 0a7202a0 | 1,900 | 0 |
| 6d4f239f | 1,500 | 0 |

| Seed | Failure |
|---|---|
| 5000671000171 | The halt of a frozen range, [above](#what-broke) |
| 5000672000022 | Only under the stricter rule for [stale entries](#the-stale-entry) |
| 5000670000371 | It used up its 20 million events. **Not mended.** With five times as many, it fails for want of "a moment without moves", for which its outage of the site waits under load. |

That last load builds and removes about four indexes a second, with ranges that split at 14 writes a second. Between 350 and 490 ranges kept changing, and in eight looks 5 s apart none of the changing ones had stood still.
So nothing seems stuck, and the fault's wait is probably what is wrong. The seed was not changed to pass.

## The scripts of earlier bugs

All 165 ran on 30bf7da5, and 149 held at the first try.

| Scripts | Verdict | Why |
|---|---|---|
| `power-loss-zone-stays-dead`, `power-fades-one-stays-dead`, `two-die-one-returns` | Show | The known issue of servers that wait for `vouch`. No answer was wrong. |
| `ops-known5-split-brain` | Shows | Outside the promises: `recover` gives up servers that still run. |
| `upgrade-old-build-calls-folder-corrupt` | None, and then shows | It needed the path of 0.6.0. What 0.4.0 says of a newer folder cannot be changed, and the manual says so. |
| `upgrade-old-export-fails-for-other-layer` | None, and then held | It needed that path too. |
| `access-read-token-fakes-problem`, `edge-cold-search-shows-other-positions`, `edge-far-stamps-exhaust-heap`, `guards-read-token-stops-servers` | None | Intended: they speak the protocol of 0.5.0. Copies that speak this one held. |
| `doors-kafka-large-value-stops-feed`, `edge-kafka-early-crash-skips-changes`, `edge-kafka-silent-after-new-cluster`, `files6-kafka-records-lack-time` | None | Intended: their workers have no transactions. Copies that opt out held. |
| `identity-late-write-undoes-saved` | None, and then held | Its cluster was not healthy in 90 s, at a load of 173. |
| `watch-import-stalls-all-watches` | None, and held on 6d4f239f | 355 of its 12,000 watches were refused as `overloaded` as they began, at a load of 74. Starvation is the likely cause. |

Six more use the old protocol or such a worker, so their passes could be empty. Their copies held too.

## Changes to existing tests

These are all the files with changed or removed lines since 58ee420b. No rule of `check` or of the simulator, and no load of `bench`, has changed.

| File | Verdict |
|---|---|
| `PeakScenarioTest`, `SlowNetworkScenarioTest` | Stricter: known issues must now pass, at the same limits. |
| `ColdStartScenarioTest` | As strict, for another rule: a write that meets 7 s of loading must be saved, where it had to be refused. The refusal is now checked at 8.5 s. Another case's writes must end within 7 s, not 11. |
| `SearcherTest` | Stricter than at 58ee420b, by a check of whole answers. That check was then loosened after it had failed: one row that is larger than a page may be declined. That is sound, since the pages give the row, and are still compared with brute force. |
| `ShortHandedTest` | New since then. Its one changed case now has three causes, at the same limit. |
| `CrowdedRouteTest`, `RankedSearchTest` | As strict, with another load. Laps have become cheap, so a ring now reaches the rule. The laps must now be answered at once. |
| `CorridorTest` | Stricter: a tenth more seeds, with laps. Only those may be off by a further 10^-13 of the way along. |
| `HttpStandardsTest` | As strict: `GET` and `HEAD` send one request id, which would otherwise differ. |
| `GrantsTest`, `SetAsideSearchTest`, `FlatFrameTest`, `GoodputScenarioTest`, `HinderedMergeScenarioTest` | Stricter: more cases |
| `ReleasedClusterTest`, `FormatTwoTest` | Stricter: also the folders of 0.6.0 |
| `FakeServer`, `ManyServers` | As strict. A lease names the ranges that were read, as a real one does, and a route may be long. |
| `ArchiveCommandsTest`, `BackupCommandsTest`, `LiveMapTest` | The same: a helper has moved. |
| `BacklogTest`, `CommandMemoryTest`, `EncodingQueueTest`, `InputAgeTest`, `EntranceTest`, `ReadQueueTest`, `BackgroundQueueTest`, `OpeningLinkTest`, `StepBundleTest`, `SessionTest`, `HistoryLeaderTest`, `OldHistoryTest`, `ParallelApplyTest`, `RelayTest`, `RequestChecksTest` | The same assertions, on a shared `StillLoop`. Five of their loops threw when asked for randomness, and now give some. |
| The `package-info.java` files of `check` and `sim`; `SimDisk`; `bench/standby` | Only notes, a counter, and the causes of failed calls |
| The simulator's `Peak` | One line has changed, for a new test of a known issue. |
| The mutation `pair-keep-lead` | The same rule, quoted with more of its line |

## Changes to the guarantees

Each sentence was compared with that of 0.6.0. Promises 1 to 7 keep their words, and no assumption or excluded case has been added to the page.

| Sentence | Verdict |
|---|---|
| The standby in promise 1; promises 8 and 9; routes, orders and their ties; a pause of all servers | New |
| Short ids are kept whole, not hashed; a home can lose its part only in a drop that began on 0.4.0 | Stronger |
| Writes take a second or two in an overload, no longer only "after its first seconds"; a home holds back all writes, not only batches; turns by grant and connection | Stronger |
| A burst of reads "of half a second" is taken whole, and one of writes is "up to about a second's work" | Narrower in words: 0.6.0 named no size. |
| "Each server's refusal" names its counter. That a refusal of queries names its rule is gone. | Weaker: clients now shed calls themselves, and those refusals have no counter's name. |
| How soon calls stop failing after an overload is not promised; cold servers and clients of 0.6.0 fare worse | New limits, of which 0.6.0 promised nothing |
| An abandoned request that arrives late | The same words. The list that it links to is narrower: a caller need no longer close its connection, and a write that a server already has is fenced too. Left are a write that the caller's own program held for 15 s, and a prompt drop. |
