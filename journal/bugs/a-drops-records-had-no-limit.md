# A drop's records for the feed counted against no limit

**Found by** a model reading the fixes of the feed. Nobody saw a server run out of memory.

**How it showed.** In the simulator, a server with a slow checkpoint held all 5.7 MB of a drop's records in memory, where its heap had room for 2 MB of changes. A drop of millions of followed items would hold hundreds of megabytes.

**Cause.** A record joins the checkpoint's changes only as the checkpoint begins, and applying waited only for those changes. Most entries change as much as they record. But a drop is one cull for each range, and a record for each item.

**Fix.** The history counts its unsaved bytes, and `Persistence` adds them wherever it weighs the next checkpoint. So applying waits, a checkpoint begins early, and a full disk's log leaves room for them.

**Not taken.** Saving the records right after each drop would mend drops alone. A delete's record, which has the item's fields, is also larger than its change.

**Cost.** Writes of a followed layer fill the room for changes up to twice as fast, since their records now count before the checkpoint as they did during it. One range's records are still made at once.

**Test.** `UnsavedHistoryScenarioTest`.
