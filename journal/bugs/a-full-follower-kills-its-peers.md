# One follower's full disk ran the sound servers out of memory

**Found by** a model testing faults of disks.

**How it showed.** Three servers with heaps of 400 MB and some dozens of ranges took steady overwrites. One's disk filled or hung. After about 300 MB one or
both of the others exited, and the majority was gone.

**Cause.** A leader kept its log for any follower that answered heartbeats, up to 1/32 of the heap for each range, and the other follower kept as much.
The faulty server took a window of 8 MiB for each range, and another from each new leader. Nothing bounded the sums.

**Fix.** `LogRoom` keeps totals for the server. Past that of kept entries, leaders and followers drop what the longest lags need, and those replicas get
snapshots. Past that of waiting entries, or while the log is behind, a follower drops what it is sent and a leader refuses proposals.

A follower that merely dropped entries would reject the next heartbeat and be sent the whole window again, every tick. So it answers with what it has until
it has room, and its leader takes the rest for still on its way. That needs no new message, and works with leaders of older releases.

One total for all entries would deadlock: three servers full of their own proposals would take none of each other's, and after a restart a whole log is
uncommitted until a further entry comes. So proposals have their own total, and a follower does not count what it has synced until that is committed.

An entry also kept alive the whole frame that it came in, with other ranges' entries. A follower now copies it.

**Cost.** With small heaps, a follower that lags gets snapshots sooner, and bursts of large values are refused sooner. Followers copy each entry once more.
Small writes at saturation may be slower: on four cores of a busy shared machine, three servers saved 0.8 to 1.5 million in 22 s, against 1.2 to 1.6 million before. Each of three pairs of runs
was lower, by 7 to 32%. The cause was not found.

**Test.** `HeapScenarioTest.aFollowerWithAFullDiskDoesNotMakeItsPeersKeepTheLogOfEveryRange` and `aFollowerWithAFullDiskTakesOnlySoManyEntries`, `RoomTest`, `LogRoomTest`.
Raft's own simulation now denies room at random.
