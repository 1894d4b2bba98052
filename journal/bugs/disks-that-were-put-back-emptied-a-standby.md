# A mirror deleted from the standby what the source had lost when its disks were put back

**Found by** a model testing the fixes of the mirror.

**How it showed.** A source's disk was replaced by an earlier copy, which served without `recover`. Two seconds after the mirror had logged a gap, the standby had none of the 100 later items, of which it had held the only copy.

**Cause.** The mirror stopped only at a higher epoch, and only `recover` raises that. The feed did know that the cursor's changes were undone, but said so only in its message.

**Fix.** The error now says whether a cursor was undone or has only outlasted the history. The first ends the mirror as a recovery does. No epoch names such a loss, so the number to accept is the standby's `complete_until`. That stands still while the mirror is stopped, and never comes again once it goes on.

Stopping the stream is not enough, since definitions are copied beside it, and first. So the cursor is tried before a policy or an index is changed. Trying it before each change of grants too would make a revocation wait for all ground. So that is left out if the table's revision is at least that of the one last copied.

To stop at a revision that has gone back was rejected. A table may come from a server that lags, and one failed server must need no operator.

**What is left.** If no item has changed since the copies were made, the cursor holds, and later grants and policies go from the standby.

**Cost.** While ground of the source is down, no policy or index is copied, and no grant by a mirror that has only just started. A cursor also counts as undone after over 64 restarts of the source between two calls, and the mirror then needs the option once.

**Test.** `MirrorScenarioTest.soDoesWhatTheSourceHasLostWhenItsDisksWerePutBack`.
