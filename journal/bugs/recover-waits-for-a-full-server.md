# `recover` waited five minutes for a server whose disk had no room

**Found by** a model trying to break [the fix for full disks](a-full-disk-blocks-a-restart.md).

**How it showed.** With one server waiting for room at its start, `recover` printed nothing for 307 s, and then said that the server no longer answered. It never named the full disk.

**Cause.** Such a server answers the roll call, but the reads of its survey wait behind its start on the store's thread. The twin: on a server that is running, reads and fences wait behind a checkpoint that has no room.

**Fix.** A survey says whether work on the disk waits for room. Whenever a call has taken 5 s, the run asks its server, and stops with the server's name if so.
Looking only at the first survey would miss a disk that fills later, perhaps by the run's own checkpoint. Going on without that server would be wrong, since it may have the best copy.

**Cost.** One small request every 5 s beside a slow call.

**Test.** `RecoveryFaultsScenarioTest.aServerWhoseDiskIsTooFullToGoOnIsNamedAtOnce`.
