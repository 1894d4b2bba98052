# A disk whose log had decayed at its end passed for a restored one

**Found by** seed 1100 at 861fdbb8: `salvage without a restore`.

**How it showed.** A server's last synced batch failed its checksum. A peer proved the disk outdated, and it was set aside. A later disaster left that folder as the only copy of some ground, and
`recover` asked for `--salvage`, though no disk had been restored.

**Cause.** `recover` took every outdated disk for a restored one, unless the middle of its log was damaged. That the end had been cut was forgotten at the next checkpoint.

**Fix.** The node's record keeps that the end was cut, until the disk is confirmed or a peer shows that it lacks more than one batch. Such a disk counts as damaged.

Excusing every disk with a cut end would be wrong: a snapshot of a running disk may have a torn end too, and would then be recovered from without a warning.

**The second fix.** A group of the log may hold several batches, and a damaged one does not say how many. So a disk that had lost such a group still counted as restored. A disk now reports the number of a group's first batch in place of its last.
Recovery and checkpoints end only between groups, so that proves the same copies old, and a disk without its last group is just one short. It changes no format or message.

Bounding the batches by the bytes that were cut was rejected: a page has room for hundreds, and a snapshot that far behind would have passed. The expected failure tore two batches of separate syncs, which is rightly taken for a restore, so it went.

**Test.** `DecayedTailScenarioTest`, and the mutations `cut-tail` and `cut-tail-only`. In the simulator each batch is a group of its own. `DamageTest.aLogThatLosesItsLastGroupIsOneShortOfWhatItHasReported` has real groups.
