# A restart lifted a recovery's fence, and the next run discarded the writes since

**Found by** a model testing the operator's tools.

**How it showed.** A run ended after it had founded a few ranges on one server. The other two were restarted, served the old ranges again, and saved 2,000 items. The next run preferred the half-founded ranges, and lost 800 of them.

**Cause.** A seal lasted only as long as the process.

**Fix.** The fence's checkpoint saves the seal, as the mark of a removed replica beside the replica's record. That is no new format, so it works at cluster version 1; 0.3.0 opens such a replica unsealed, as it always did.
Ranking the copies differently would not do: both sides then hold writes, or deletes, that the other lacks.

**Cost.** Restarting servers no longer undoes an interrupted recovery. Only running it again ends it, as the manual always said.

**Test.** `RecoveryFaultsScenarioTest.replicasThatARunHasSealedStaySealedWhenTheyRestart`.
