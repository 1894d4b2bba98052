# A stale copy of the log's tail is spliced into another group

**Found by** a model reading the code. It was never seen on running servers.

**How it showed.** In a test, a group with one bad sector was read as whole, with that sector taken from another group.

**Cause.** A loss of power during a start leaves `data/log/tail`. Release 0.3.0 ignores that file, cuts the spoilt group and writes another in its place. If that one is torn too and 0.4.0
starts next, it mended the new group from the copy of the old, since a sector knows only its position.

**Fix.** The copy is not used if any sound sector of the log differs from it. A blank sector proves nothing, since the group may never have reached the disk.

**Cost.** None.

**Test.** `LogTailTest`.
