# An export that spanned a restore of disks ended well, with items missing and twice

**Found by** a model testing the operator's tools.

**How it showed.** An export's reader stalled while all disks were restored from a barrier's snapshots, and `recover` was run. The export then exited with 0. Of 8,000 items it lacked 1,561, and had 1,575 twice.

**Cause.** An export takes a row that is no newer than its baseline to have lain in one place throughout. That rests on versions never going back, and a restore takes them back.

**Fix.** Homes give their epoch with the baseline and with each page of their names. The export fails if one has changed. My first test copied all disks at one instant, and still failed, since such copies serve without a recovery. So it also fails if a home's highest version has gone back. It reads those pages after the ground, so the ground needs no check of its own. Looking at the epochs in the client's map would have needed no new field, but that map may be stale at either end.

**Cost.** An export also fails if just one of its homes is recovered meanwhile.

## Restores without a recovery

**Found by** a model that tried to break that fix. One new write lifts a restored home's highest version again, and it lost 2,243 of 8,000 items so.

The plan was to hold the export to a timeline. Working that out showed a case that no check of the baseline can see. The export begins *before* the snapshots, an item is away while its place is read, and the restore puts it back. All that the homes had said is then still true.

| Option | Verdict, on paper but for the last |
|---|---|
| Fail if the causal clock has leapt | It leaps by a day from the snapshot's time, so last night's snapshot can land anywhere near the export's. And any two voters that restart together would fail all exports. |
| Hold the export to a [timeline](a-feed-goes-on-past-restored-disks.md), as a feed's cursor is | Every page of the ground would have to carry it, exports would need the control range, and copies without a barrier would pass. |
| [Silences](a-feed-went-past-a-restore-without-a-barrier.md), as feeds have for those | Only ranges that record a history keep them, and they leave cases open. |
| Each home logs the ids of its last leads | A new format, and it misses the case above. |
| **Check the result, wherever a restore is possible** | Chosen. Unlike a cursor, an export knows what it has given. |

**Fix.** No process outlives a restore. Homes name their process in each reply. Where it is not that of the baseline, the export lists all of the home's names, not just the changed ones, and gives those that it lacks. If it has given one twice, it fails. That needs no clock, no barrier and nothing on disk.

**Cost.** A home whose leader has restarted or moved during a pass sends all its names once, and reads them from disk if it is cold. That was not timed. Two names' hashes can pass for a repeat, which would fail about one in five million exports of two billion items if all homes had moved.

**Left out.** `anyHasFields` sieves the ground, so it cannot tell a missed name from one without fields. Across such a restore it may say no wrongly. A table's export then fails at the first item with fields. Servers of 0.5.0 name no process.

**Test.** `BarrierScenarioTest.anExportThatSpansARestoreFails` and the three after it, and the mutations `export-restored` and `export-repeats`. They replace an expected failure that wanted an error from an export which had read nothing before the restore, and whose answer was right.
