# Cold ranges were searched one by one

**Found by** the simulator. Nothing was lost, and no answer was wrong.

**What happened.** Seed 9302281 on 66eafd35 fails with "no answer after the restore". The drill's search of the whole world, 99 items in 37 ranges, sent 37 requests in 1.08 s and then outlasted the notes.
The seed has `memory.mb=1`, `range.max-items=7` and `notes.retention-ms=1195`. The docs allow the failure from 85% of the retention, which is 1.02 s.

**The restore is not to blame.** The same search failed twice before it, at 14.6 and 29.2 s. In a trial that exported after the failed search, exactly the 99 owed items came back, and the seed's other checks passed.

**Cause.** A search stops at the first rows that are not in memory. `LeasedGround.wantAbsent` reads ahead only in the ranges that the search holds so far, and the server replies after one round of reads.
The client then gives all the rest to one server, if one holds it all. So every cold range costs a read and a round trip, one after another, however small it is.
`SnapshotDrill.restore` demands an answer to that one search, whereas `Aftermath` searches in halves after such a failure.

**It is older.** The seed passes on c25424ec only because both searches within the barrier fail in this way there, so nothing is restored.

**Fix.** A search that stops for the disk also holds the ranges that it would come to next, up to its allowance of bytes or 32 ranges, and has them read together (`LeasedGround.holdAhead`).

**Not taken.** The client could ask for several spans at once, which gains a factor of four at most.

**Cost.** A cold search takes more read locks while it plans. It reads no more bytes in a round than it was allowed before.

**Test.** `ColdRangesScenarioTest`. With 300 items, reads of 20 ms and a retention of 1 s, the search used to fail after 900 ms.

**The fix had a bug,** which CI caught in `SmallColdRangesScenarioTest`. Where no two pieces fit in memory, what a search read ahead pushed out the piece that it stood at, in every round. Only a request's first round now reads into further ranges.

**Nearest searches.** They now hold ranges ahead too, in ever wider circles (`holdAround`). That was first left out, since no test failed without it: in a town, each wider circle meets many more ranges anyway. Along a road it meets only a few. A filtered search of 300 such items took twelve reads in a row, and now takes seven, where a circle takes four. `soDoesOneAlongARoad` fails without it. A cold nearest search may now read its whole allowance of bytes in a round, where it read less.

Any search still fails if its reads take longer than the retention, as both kinds did with 1,500 items, reads of 50 ms and a retention of 1 s.
