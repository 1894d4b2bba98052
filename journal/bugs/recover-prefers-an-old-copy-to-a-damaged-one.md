# One bad block made `recover` take most of the ground from an old copy

**Found by** a model testing the operator's tools.

**How it showed.** The only current copy had one bad block of 34 items, and an old copy was at hand too. 25,797 of 32,000 items were lost.

**Cause.** A block of a small run lies between far-apart keys, at which other runs have sound rows. The plan ranked a damaged copy below any other at all those keys. The simulator's bad blocks lose every row between their keys, so it never showed.

**Fix.** The furthest log wins, and damage decides only between equal logs. At the block's keys the next best copies lend their items, and the newer version at each key goes into the new range (`LentRows`).
The comparison with the homes then removes those that had moved or been deleted. Fetching only what the homes miss does not do: by then the older replicas are deleted, and the homes may be lost too.

**Cost.** The lent items are in the founding server's memory for the while. Two new requests, so the servers concerned must run 0.4.0; the run stops before it founds anything if they do not.

**Test.** `RecoveryFaultsScenarioTest.aBadBlockInTheNewestCopyCostsOnlyWhatNoOlderCopyHas`.
