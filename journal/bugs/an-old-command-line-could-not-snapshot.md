# After `upgrade`, the old command line could neither take snapshots nor vouch

**Found by** a model testing the upgrade from 0.5.0.

**How it showed.** Between `meander upgrade` and the replacing of the command line, 0.5.0's `snapshot` and `vouch` exited with 2, and advised `recover`. The manual promises that all but `recover` keep working. Nothing was lost, but a scheduled snapshot would have stopped.

**Cause.** Both travel as requests of recovery, since they must work without the control range. Servers asked for the cluster's version of every such request. The rule is older than either command, and no release had followed them until now.

**Fix.** A barrier, a vouch and a survey without keys are taken from any version that can connect. Neither command has changed since 0.5.0. An old `recover` is still refused before it changes anything.

**Cost.** None. A release that changes what these requests mean must refuse old senders itself.

**Test.** `RequestChecksTest.aCommandLineThatLacksItStillTakesSnapshotsAndVouches`. The test beside it took a plain survey for a coordinator's request, and so asserted the bug. It now sends a hold.
