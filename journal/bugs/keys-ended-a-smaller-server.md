# Request keys ran a smaller server out of memory, and it could not start again

**Found by** a model testing the write path, with heaps of 2 GB, 2 GB and 200 MB.

**How it showed.** The small server ended after 75,000 keyed adds, and within seconds of each later start.

**Cause.** Only a leader asked whether receipts fit, and only of its own server. Followers kept them all in memory, and a start read them up to three times over. Notes, bulky receipts and pending changes had the same gap.

**Fix.** Servers tell their peers how full they are, and the fullest replica decides (`FullnessReports`). The same load is now refused after 18,000 adds.

That is not enough: a server that is down must not stop writes, and then catches up with more than it can hold. So receipts may stay on the disk, with only their names and sizes in memory (`KeyResidency`). Expiry needs only the names. A split waits until they are read, and so does a new leader's first keyed write. Homes also split by their receipts, which bounds those reads. See [the design](../uncounted-memory.md).

**Cost.** One small server limits the keyed writes and moves of all ranges that it holds. A start reads the receipts twice, and takes keyed writes a tick later.
A leader loads no more than a quarter of its heap, and past that refuses repeats too.

The folders that 0.7.0 left started with their old heaps and all 75,248 adds. Of 100 keys, 26 were not replayed, which was first put down to that limit. But every leader had its receipts, and 0.7.0 had itself refused 28% of those writes.

**Test.** `UnequalServersScenarioTest`. It does not reach the reports of bulky receipts and pending changes.
