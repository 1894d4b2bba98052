# Three limits of shapes and request keys (open)

**Found by** a model mending [memory that was not counted](../uncounted-memory.md), which has the attempts.

| How it shows | Cause | Test, expected to fail |
|---|---|---|
| Hundreds of patches at once, of shapes with thousands of vertices, end as `outcome_unknown` or `overloaded`. Those in doubt take effect later. | Each [tiles its outline again](patches-of-shapes-held-their-rows-without-bound.md), one at a time. | `TilingQueueTest`, which counts the tilings |
| A server goes past `memory.mb` in a drop or a recovery. | Those need all pieces of a range, and a range of shapes that overlap cannot be split. | `ShapeMemoryScenarioTest` |
| Repeats of keyed writes are `unavailable` until keys expire. | A [small server](keys-ended-a-smaller-server.md) has caught up with larger ones, and leads homes whose receipts exceed a quarter of its heap. | `UnequalServersScenarioTest` |
