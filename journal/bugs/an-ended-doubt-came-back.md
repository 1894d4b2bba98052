# A doubt that had ended came back with the next start

**Found by** a seed of the simulator: after a site's outage, `vouch --all` left one server waiting.

**How it showed.** The server's log had been torn in an earlier loss of power, and all its replicas had caught up since. Its next start still found a replica in doubt. With a peer dead, that needs `recover`.

**Cause.** Only a checkpoint saves the end of a doubt. Each tick marked a doubtful replica as changed, but a checkpoint could come between the last such tick and the end.
Applying an entry usually marks the replica again. After a snapshot, a heartbeat ends the doubt and nothing is applied, so the doubt stayed on the disk for as long as the range was idle.

Our first two scripts, with frequent checkpoints and with a slow disk, did not show it. Printing each saved record of the seed did.

**Fix.** A checkpoint that saves a doubt leaves that replica marked for the next one.

**Test.** `TornLogScenarioTest`, which catches the mutation `saved-doubt`.
