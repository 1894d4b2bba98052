# A search that named its layer crawled over large cold items

**Found by** a model testing data beyond memory.

**How it showed.** A count of 30,000 items of 8,000 bytes took 3 s, and failed after 25 s if it named their layer.

**Cause.** With a layer, the plan halves cold ground down to 6 KiB, to skip blocks that lack it. A larger block never gets that small, so it was halved down to one key. A few rows used up the plan's 512 steps, and each round trip read only those.

**Fix.** Halving also stops at the size of the blocks that are there.

**Cost.** One more look into the index of blocks for each step of a plan.

**Test.** `ColdLayerScenarioTest`.
