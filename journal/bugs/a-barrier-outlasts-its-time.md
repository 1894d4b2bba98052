# Writes stayed paused after a barrier's time

**Found by** the model that built [the barrier](../snapshot-barrier.md), as its price.

**How it showed.** The script died, a server restarted, and some range had no majority. The homes that this server led refused writes until `snapshot end`.

**Cause.** A start may be a restore, whose marks `recover` needs. A server ruled that out only by seeing the whole cluster serve.

**Fix.** It also asks the others in turn. A restore stops every server, so one that has run since the barrier began rules it out.

**The second fix.** A rolling restart left no such server. A server that starts within a barrier now asks at once, and then answers for the one that told it.

**What cannot be fixed.** If all were down at once and a range has no majority, that is a restore of the latest snapshots with some servers yet to start, byte for byte. Lapsing would erase the marks that `recover` needs.

**Cost.** One call at a time from a server that has started within a barrier, until one knows or the barrier ends.

**Test.** `BarrierScenarioTest.aBarrierLapsesAfterARestartThoughAnotherRangeIsDown` and `soItDoesAfterEveryServerHasRestarted`. `rangesThatServeAfterARestoreWaitForTheRecovery` has a rolling restart stand in for half of a restore,
so its network now loses those answers meanwhile. With all its disks restored no range served, and the test would have shown nothing.
