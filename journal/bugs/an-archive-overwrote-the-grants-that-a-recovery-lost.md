# An archive overwrote its grants as soon as a recovery had lost them

**Found by** a model testing the archive.

**How it showed.** After `recover` had revived the control range, `restore --grants` said that the cluster lacked no grant.

**Cause.** The archive replaced its one file with whatever the cluster had. An emptied table looked like the revocation of all grants.

**Fix.** A table's revision has its epoch, and a survey has the homes'. What goes missing across a change of epoch, or a fall of the revision, is kept apart as lost. A restore takes both. A lost name is forgotten once the cluster has it again, so a later revocation counts, and otherwise when the archive no longer has any time from before.

Merging after any gap would be wrong: it would keep every grant that was revoked while the archive was away. That can still happen if the control range is also lost in that time. It is then as with a backup, which is why `--grants` is a step of its own.

A file of 0.7.0 names no epoch of the homes. That was at first taken for the present one, so the policies and indexes that a recovery had lost just before the first start of 0.8.0 were still overwritten. It now counts as 0.

With shares, the definitions now come from the share that has run last, and not from the first.

**Cost.** Three more members in the file, which 0.7.0 ignores.

**Test.** `ArchiveScenarioTest.whatARecoveryLosesStaysInTheDefinitionsUntilTheClusterHasHadItAgain` and `soDoesAPolicyInAFileThatNamesNoEpoch`.
