# Revoked grants work again after all disks are restored (open)

**Found by** a model reading the design. A model testing recovery also saw that `recover` ended all grants without a word.

**Cause.** The grants are on the disks. Snapshots of one instant cannot be told from a loss of power, so no server can know of a later revocation.

**What was done.** `recover` says that all grants are gone. A gateway that outlives the restore sees the table's revision fall, and logs both lists. The steps of a restore end with a look at the grants.

The operator is also told by `revoke`, by `status` during a barrier, and by the log of each server that starts within one.

**No whole fix is possible.** Take two pasts, one with a revocation and a restore, and one with only a loss of power. Every disk and every restarted process is the same in both, and the token must work in the second.

**What was rejected.** Ending all grants whenever all servers restart in a barrier would lock applications out after a loss of power. A gateway that revokes again by itself would mend only the cases in which it is not restarted too.

**A bound, in 0.7.0.** A grant may have an end, which `credentials renew` moves. The control range's leader moves ended grants to a list of their own, so gateways of 0.6.0 enforce that too, and no call reads a clock.

| Option | Verdict |
|---|---|
| An end for every grant | A token would lapse for each operator who had set up no renewal. |
| The cluster or the bearer renews | After a restore either would renew the revoked grant too. Only the operator's own list is outside the disks, so `renew` takes a name, and has no word for all. |
| Suspend all grants after a long stop | It locks applications out after an outage, and does nothing for a recent snapshot. |
| Delete a grant at its end | One leader with a fast clock would cost every application its token. Now a renewal undoes that. |

**Test.** `RevocationScenarioTest.restoredDisksBringAGrantBackOnlyUntilItsEnd`, and `RevocationScenarioTest.itOutlastsARestoreOfAllDisks`, which is expected to fail.
