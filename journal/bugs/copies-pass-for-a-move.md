# Copies of a cluster's folders pass for its servers after a move

**Open.** No server can tell the two apart.

**Found by** a model testing [the fix for copied folders](copied-folders-condemn-their-originals.md).

**How it shows.** Four servers are stopped, and three folders are copied. Those three servers run again, save writes, and stop. The copies are then started at other addresses, and told to join the fourth. Searches lack those writes.

**Why it stays.** Take a second history, in which the three folders are moved and the originals never run again. Every disk that runs is the same in both, bit for bit, as are all options and all messages: only the three
stopped disks know of the writes. In the second history the cluster must serve, since servers may move.

| Weighed | Why not |
|---|---|
| A mark in the folder, such as its inode | A move to another machine changes it too. |
| Waiting for a word from the old addresses | After a move nobody is there. |
| An option that allows a move | It asks the operator whether this is the newest folder, as `--join` with a live server already does. Every cluster whose addresses all change, as a local one's do, would stop. |

**Attempts.** A model built two rules into `RollbackDetector`, by which a disk at a new address waits for `meander vouch` unless a peer that ran throughout has seen it stop. Both turned the missing writes into an error, and both were undone.

| The disk waits | What failed |
|---|---|
| Always | A whole cluster no longer moved to new addresses (two cases of `MembershipScenarioTest`), and a staging cluster on copies never served. So did the case below. |
| Only if another voter has moved too, and some peer has not | The second history: all four lose power, and three come back with their own disks at new addresses, as under DHCP. After a minute all three still waited, and searches failed. |

So the narrower rule trades an operator's mistake for an outage after an ordinary fault. And the same old copies pass it if they start at the originals' addresses.

It is the loss of all three replicas' disks, which no promise survives, but without an error.

**Test.** `CopiedFolderScenarioTest.copiesThatAreToldToJoinALiveServerAreTakenForTheOriginals`, and for the second history `mostServersMayMoveWhileAllAreDown`.
