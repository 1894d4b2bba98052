# With one full disk, a restart of all three servers leaves the cluster down

**Found by** a model testing faults of disks.

**How it showed.** Another program kept one server's volume full, and had taken the ballast's room too. All three servers were killed and started. That one waited for space before it
listened, and the other two waited for its word on their disks.

**Cause.** `FileDisk` wrote the manifest and the log's last group anew before it was open, since what it has read may be in the page cache alone.

**Fix.** If those writes find no room, the disk opens without them and does them first of all its work, once there is room. Until then the server listens and testifies, but its disk is not
confirmed, so it promises nothing on what it has read. `status` shows it as `full`. Opening the folder read-only, as a damaged one, was weighed: that drops checkpoints and
reports them durable, which is safe only for a disk that will never serve again.

**Cost.** None. The full server still serves nothing until it has some room.

**Test.** `FullDiskTest.aFolderOpensOnAFullDiskThatHasTakenItsBallast` and `RollbackDetectorTest.aServerWithoutRoomToStartTestifiesButIsNotConfirmed`.
