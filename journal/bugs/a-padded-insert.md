# A bulk insert could be logged in an entry that no frame holds

**Found by** comparing the checks of an insert with those of a write. 0.4.0 did not have it.

**How it showed.** An insert of one item, padded to nearly 16 MiB with an unknown field, was logged. The home's leader could not send that entry to its followers.

**Cause and fix.** The limit of 2 MiB counted only the items, but the whole request is logged. It now counts the whole request. The test is in `BulkInsertScenarioTest`.
