# A client took a restarted server's old map, and searched at a former owner

**Found by** a model running `meander check` with every fault. One search of 106,019 named a server that had not held its ground for 12 s, which breaks promise 5. The answer was right.

**How it showed.** Two replicas were restarting, and the search had chased nothing. That run was not reproduced. In the simulator, a server was killed, its ranges were repaired onto another, and it was started
again out of touch with its peers. Once the client had polled it, searches went to it, 20 s after the repair.

**Cause.** A client must forget its newest descriptors when the cluster is [restored from copies](a-client-outlived-a-restore-and-failed-for-good.md). So it took any new source's whole map in place of one that was ahead of it.
A server that restarts has a new feed, and begins with the descriptors on its own disk, however old. In a small cluster those tile all keys. The earlier fix had counted that as "a few redirects".

**Fix.** A source that is behind only raises the question. The client asks the voters of one descriptor that the source lacks, and goes back only if most of them lack it too and none has it (`RestoreDetector`).
A silent voter counts as lacking it only if the source does not list it, as for a server that joined after the copies.

| Not chosen | Why |
|---|---|
| Waiting some polls for the source to catch up | A source that is cut off never does. |
| A server says whether its map is current | It cannot know. Two servers that restart together pull each other's old maps. |
| Going back for one range, when its voters refuse a call | The list of servers goes back too, and the voters may not exist after the restore. |
| Reading the voters' whole maps, which needs no new field | 28 MB each at full size, and in a busy cluster most new sources are a little behind. |

**Cost.** Up to five small calls for each poll while a new source is behind, and the second map is kept that long. Until `meander upgrade` the client does as before, since a server of 0.4.0 cannot be asked for one key.

**Test.** `StaleMapScenarioTest` and `RestoredClusterTest`.
