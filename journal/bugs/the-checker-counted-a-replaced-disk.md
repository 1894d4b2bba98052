# The simulator counted a replaced disk for the quorum

**Found by** a seed that waited in vain for the leader of a range with two sound replicas.

**What happened.** Of six servers, one was dead and one waited to be confirmed. A third had run on an empty disk, which took replicas, and was back on its own. The control range had lost its majority with that empty disk, so it could not list
the old one again. Three of the six counted disks could record a pair, which is no quorum. So no new leader could commit the write that it had inherited.

**Cause.** The check counted both disks of that server, and so four of seven. It read its servers from a map that holds only ranges, so it knew no zones either, and excused every loss of half the holders.

**Fix.** It takes states and zones from the running servers' lists.

| Option for the servers | Why not |
|---|---|
| Count the old disk in its successor's place | The successor could return and answer for a report that it lacks. |
| Count both | Every wiped disk would count as a server that is away. |
| Let a waiting server acknowledge a report after a checkpoint | Its count of syncs cannot rise, so a copy from before the report could never be proved old. |

**Left.** Such a cluster needs `recover` for its control range anyway. Until then its other ranges can lack a quorum although most servers run.

**Test.** `FullRecorderScenarioTest.aVolumeThatIsMountedLateCountsForTheQuorum` shows that outage, and runs the check on it.
