# Deleting a restore's progress item leaves all writes refused, with no sign of a restore

**Found by** a model testing the operator's tools, on real servers.

**How it showed.** A restore was interrupted, and `meander delete progress --layer meander-restore` was run. Writes stayed `unavailable`, also 35 s after every listed layer was dropped. `layers` showed no restore,
`status` said healthy, `backup` took the partial cluster, and `restore` exited 4 and said that no restore was left to resume.

**Cause.** `RestoreFence.admit` takes any write to that layer, and only a drop of it ends the fence. But the tools tell an unfinished restore by the item.

**Fix.** A home logs no delete in that layer while a restore is open. The check is made before the log, since entries that are already there must apply as they did.
`status` and reads now [go by the ranges' own state](part-of-a-restore-passes-for-all.md), so they also show a restore whose item a recovery has lost.

**Cost.** None.

**Test.** `RestoreScenarioTest.itsProgressCannotBeDeleted`.
