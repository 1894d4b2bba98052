# An upsert that added to a field brought back the number of a dropped item

**Found by** a model testing the core, on real processes with `replication.pace-us=100000`.

**How it showed.** An item had `n=1000`. One client added 1 with an upsert while another dropped the layer. The drop counted the item, and the upsert then made it anew with `n=1001`, in 13 of 811 rounds.

**Cause.** The home's leader reads the fields from the ground, works out the sum, and queues the write for its next entry. It asked whether the item had been dropped only when the ground answered. A drop's steps do not queue, so a whole drop could pass the write.

**Fix.** The entry names the version that was read. If that is not the item when the entry is applied, the write gets no receipt and its client sends it again. An entry of cluster version 3 cannot name it, so there the leader looks again as it proposes.
That alone would miss a cut that the home has already forgotten, after a wait longer than the retention.

The other things that a write reads first hold: only the write itself can make a row that was absent, and deadlines, versions and a restore's fence are tested when it is applied.

**Test.** `WriteBesideDropScenarioTest`, at both versions.

**Wrong guesses.** A stale condition was expected to give a false conflict. It cannot be seen, since the item did exist during the call. Three versions of the test passed without the fix: the drop takes 80 ms of a period of 100, so it must follow the write within a few milliseconds.

**Cost.** Eight bytes for each such write in the log, and one for each other write of its entry.
