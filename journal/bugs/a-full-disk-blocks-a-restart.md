# With one full disk, a restart of all three servers leaves the cluster down

**Open.**

**Found by** a model testing faults of disks.

**How it shows.** Another program keeps one server's volume full, and has taken the ballast's room too. All three servers are killed and started. That one waits for space before it
listens, and the other two wait for its word on their disks. All is served within seconds of some room being made.

**Cause.** `FileDisk` writes the manifest and the log's last group anew before it is open, since what it has read may be in the page cache alone.

**Fix.** None was tried. Doing those writes later would let replicas vouch for entries that may not be on the disk. Opening the folder as a damaged one would have it set aside. The server needs a third way
to start, in which it only testifies, and which ends once there is room.

**Test.** `FullDiskTest.aFolderOpensOnAFullDiskThatHasTakenItsBallast` is expected to fail. It shows the wait, and not the peers.
