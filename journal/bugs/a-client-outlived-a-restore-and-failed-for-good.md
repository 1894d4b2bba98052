# A gateway that ran through a restore from snapshots failed for good

**Found by** a model testing the clients.

**How it showed.** The servers' folders were set back to copies, and `recover` was run. Ranges had split and moved since the copies. A new client was served, but the gateway that had been left running failed every
count of a layer, and searches that named a range which no longer existed.

**Cause.** A map keeps the newest descriptor that it has ever heard for a key, so the client ignored the restored cluster's map and its hints.

**Fix.** A restore restarts every server, and the client's source then sends a whole map under a new feed. The client gathers such a map apart, and if its own is ahead of it anywhere, takes it in place of its own.
Waiting until calls contradict the map would have failed some on each of the client's threads.

**Cost.** After a change of source to a server that is merely behind, the client follows a few redirects again. That [broke promise 5](a-stale-source-sets-the-map-back.md), and the range's voters are now asked first. A second map is held while it comes.

**Test.** `RestoredClusterTest`.
