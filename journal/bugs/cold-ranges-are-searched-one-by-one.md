# Cold ranges are searched one by one

It is open. Nothing is lost, and no answer is wrong.

**What happened.** Seed 9302281 on 66eafd35 fails with "no answer after the restore". The drill's search of the whole world, 99 items in 37 ranges, sent 37 requests in 1.08 s and then outlasted the notes.
The seed has `memory.mb=1`, `range.max-items=7` and `notes.retention-ms=1195`. The docs allow the failure from 85% of the retention, which is 1.02 s.

**The restore is not to blame.** The same search failed twice before it, at 14.6 and 29.2 s. In a trial that exported after the failed search, exactly the 99 owed items came back, and the seed's other checks passed.

**Cause.** A search stops at the first rows that are not in memory. `LeasedGround.wantAbsent` reads ahead only in the ranges that the search holds so far, and the server replies after one round of reads.
The client then gives all the rest to one server, if one holds it all. So every cold range costs a read and a round trip, one after another, however small it is.
`SnapshotDrill.restore` demands an answer to that one search, whereas `Aftermath` searches in halves after such a failure.

**It is older.** The seed passes on c25424ec only because both searches within the barrier fail in this way there, so nothing is restored.

**Options.**

| Option | Against it |
|---|---|
| The server reads ahead into the next ranges, up to its allowance | It must lock ranges that the search has not reached, and what it reads may be evicted before use. Not built. |
| After a cold reply the client asks for several spans at once, as for pages | It gains a factor of four at most, and takes more of the memory that is short. Not built. |
| The drill exports, or searches in halves, after a failure that the docs allow | The seed passes with the export, but the check demands less and the search is as slow. |

The first is the one to measure. It changes every cold search, so it was not added just before a release. The drill is unchanged, and the seed still fails.

**Test.** `ColdRangesScenarioTest`, as a known issue. With 300 items, reads of 20 ms and a retention of 1 s, the search takes 50 ms of simulated time in memory, and fails after 900 ms on cold ground. A cold export takes 400 ms. These times are in steps of 50 ms.
