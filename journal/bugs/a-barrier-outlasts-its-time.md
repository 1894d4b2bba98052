# Writes stayed paused after a barrier's time

**Found by** the model that built [the barrier](../snapshot-barrier.md), as its price.

**How it showed.** The script died, a server restarted, and some range had no majority. The homes that this server led refused writes until `snapshot end`.

**Cause.** A start may be a restore, whose marks `recover` needs. A server ruled that out only by seeing the whole cluster serve.

**Fix.** It also asks the others in turn. A restore stops every server, so one that has run since the barrier began rules it out.

**What is left.** If all have restarted and a range is down, that is just what a restore with some servers yet to start looks like.

**Cost.** One call at a time from a server that has an overdue barrier.

**Test.** `BarrierScenarioTest.aBarrierLapsesAfterARestartThoughAnotherRangeIsDown`. The one after it shows what is left, for which there was no time to try a fix.
