# An export that spanned a restore of disks ended well, with items missing and twice

**Found by** a model testing the operator's tools.

**How it showed.** An export's reader stalled while all disks were restored from a barrier's snapshots, and `recover` was run. The export then exited with 0. Of 8,000 items it lacked 1,561, and had 1,575 twice.

**Cause.** An export takes a row that is no newer than its baseline to have lain in one place throughout. That rests on versions never going back, and a restore takes them back.

**Fix.** Homes give their epoch with the baseline and with each page of their names. The export fails if one has changed. My first test copied all disks at one instant, and still failed, since such copies serve without a recovery. So it also fails if a home's highest version has gone back. It reads those pages after the ground, so the ground needs no check of its own. Looking at the epochs in the client's map would have needed no new field, but that map may be stale at either end.

**Cost.** An export also fails if just one of its homes is recovered meanwhile. A home that is restored without a recovery, and takes a new write before the export asks it again, is not noticed.

**Test.** `BarrierScenarioTest.anExportThatSpansARestoreFails`.
