# An export that spanned a restore of disks ended well, with items missing and twice

**Found by** a model testing the operator's tools.

**How it showed.** An export's reader stalled while all disks were restored from a barrier's snapshots, and `recover` was run. The export then exited with 0. Of 8,000 items it lacked 1,561, and had 1,575 twice.

**Cause.** An export takes a row that is no newer than its baseline to have lain in one place throughout. That rests on versions never going back, and a restore takes them back.

**Fix.** Homes give their epoch with the baseline and with each page of their names. The export fails if one has changed. My first test copied all disks at one instant, and still failed, since such copies serve without a recovery. So it also fails if a home's highest version has gone back. It reads those pages after the ground, so the ground needs no check of its own. Looking at the epochs in the client's map would have needed no new field, but that map may be stale at either end.

**Cost.** An export also fails if just one of its homes is recovered meanwhile.

**Still open.** A home that is restored without a recovery, and takes a new write before the export asks it again, is not noticed. A model that tried to break the fix lost 2,243 of 8,000 items so.

| Option | Verdict, on paper |
|---|---|
| Fail if the causal clock has leapt | It leaps by a day from the snapshot's time, so last night's snapshot can land anywhere near the export's. And any two voters that restart together would fail all exports. |
| Hold the export to a [timeline](a-feed-goes-on-past-restored-disks.md), as a feed's cursor is | Sound, and left to build. The homes must ask for it, since a client that could make timelines could push out those of other callers' cursors. |

**Test.** `BarrierScenarioTest.anExportThatSpansARestoreFails`. The test after it is expected to fail.
