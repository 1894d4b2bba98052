# Writes before a salvage displaced the last row of an item

**Found by** a model reading the tests.

**How it showed.** An item moved to ground whose disks were then set back. Its old ground keeps its row after a restart, until the whole cluster serves. But if clients moved enough other items before `recover`, the row went. The item was listed as lost.

**Cause.** `PostRestartRetention` let the ground forget once notes and kept rows had filled a quarter of their room. Notes are forgotten oldest first, and those are the ones that matter.

**Fix.** The limit does not hold once the status has shown an old disk. Kept rows then count against the room for notes, so moves are refused before a disk fills.

Taking the limit out altogether was tried first. Any lost range and a restart would then stop the moves on sound ground.

**What is left.** Until a restored disk has started, it looks like a server that is down. A server that has not restarted keeps a row for the retention time only.

**Cost.** Between a restore and `recover`, restarted servers refuse moves and deletes once that room is full.

**Test.** `KeptRowLimitsScenarioTest`.
