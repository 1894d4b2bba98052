# Patches of large shapes held their old rows without a bound

**Found by** models testing shapes and memory, as a suspicion.

**How it showed.** A few hundred patches of 1 MB shapes took 300 MB of a heap of 400. No server ended, nor did one of 160 MB under 500 patches of 400 KB shapes.

**Cause.** A patch counts as a few bytes, but its home fetches the whole row, and holds it until the outline is tiled and spread.

**Fix.** Those rows have a room of their own (`OldRowRoom`). A row that does not fit is let go, and fetched again in its turn. Waiting before the first fetch is not possible, since its size is unknown until then.

**Cost.** A patch that waits reads its row twice. Changes that wait for a range that is down keep their room, and may hold up other shapes' changes. Each patch still tiles its outline again, one large one at a time, so hundreds at once still end as `outcome_unknown`, and take effect later.

**Test.** `OldRowRoomTest`. `ShapeMemoryScenarioTest.patchesOfLargeShapesTakeTurnsAndAllEnd` shows only that those that wait go on.
