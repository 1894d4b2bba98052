# An archive that lacked its `changes` deleted all its bases

**Found by** a model following other testers' leads.

**How it showed.** The folder `changes` was missing when the archive started, as after a copy that had not finished. It logged one line, and deleted every base.

**Cause.** No time could be restored, so `Catalog.rewound` dropped the bases, and a commit deletes whatever the catalog lacks.

**Fix.** Only age deletes a base that has been whole. One that loses its times stays in the catalog with none, and the catalog that had them is saved beside it. Both go when the base would have been pruned.

Refusing to start was weighed. It is simpler, but the archive would then save no change until somebody came, and that is the larger loss. See [one rule](../absence-is-no-fact.md).

**Cost.** Such a base takes its room for up to `--keep` longer. To get its times back is a step by hand.

**Test.** `ArchiveFilesTest.changesThatAreMissingAtAStartCostNoBase`.
