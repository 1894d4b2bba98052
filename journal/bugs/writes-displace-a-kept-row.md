# Writes before a salvage displace the last row of an item

**Open.** **Found by** a model reading the tests.

**How it shows.** An item moves to ground whose disks are then set back. Its old ground keeps its row after a restart, until the whole cluster serves. But if clients move enough other items before `recover`, the row goes. The item is listed as lost.

**Cause.** `PostRestartRetention` lets the ground forget once notes and kept rows have filled a quarter of their room. Notes are forgotten oldest first, and those are the ones that matter.

**Tried.** Without that limit the test passes. It was put back for what the code then does, which was not run: while any one range is down, restarted servers forget nothing. Sound ground then refuses all moves and deletes
once its notes fill the memory, and kept rows fill the disks, on which `recover` itself stops. A fix must keep the old notes and forget newer ones, which the floor and the numbering of notes do not allow.

**Test.** `KeptRowLimitsScenarioTest`, expected to fail.
