# Deleting a restore's progress item leaves all writes refused, with no sign of a restore

**Found by** a model testing the operator's tools, on real servers.

**How it showed.** A restore was interrupted, and `meander delete progress --layer meander-restore` was run. Writes stayed `unavailable`, also 35 s after every listed layer was dropped. `layers` showed no restore,
`status` said healthy, `backup` took the partial cluster, and `restore` exited 4 and said that no restore was left to resume.

**Cause.** `RestoreFence.admit` takes any write to that layer, and only a drop of it ends the fence. But the tools tell an unfinished restore by the item.

**Fix.** This is open: it was found too late, and no change was tried. Left to try: refuse that delete while a restore is open. A recovery that loses the item should have the same effect, which was not run.

The way out is `meander drop meander-restore`, which the refusal names. On real servers it deleted no item, and the next put was saved.

**Cost.** None.

**Test.** The expected failure `HomeRestoreTest.itKeepsNoWriteOutOnceItsProgressIsDeleted`.
