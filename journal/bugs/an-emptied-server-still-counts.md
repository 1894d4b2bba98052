# A server that was just emptied still counts after a loss of power

**Open.** It costs availability, and no data or answer.

**Found by** seed 9302397 on 66eafd35: "waited 18 s for every range to be led". The seed still fails.

**What happened.** Seven servers, no zones. A drain took n6's last replica, and 85 ms later all lost power. n3, n4 and n6 stayed dead. n1 and n2 waited for them, and asked for `meander vouch`.

**Cause.** A starting server waits if it and the silent servers are a quorum, since they could have recorded a pair that no survivor knows of. The servers and the check counted different quorums.

| | Counts | The dead and one more |
|---|---|---|
| The check, `SiteOutage` | The holders in the newest descriptors in any server's memory | Three of six: no quorum, so it gives no `vouch` |
| The survivors | The holders in their saved descriptors, in which the move is unfinished | Four of seven: a quorum, so they wait |

The wait is warranted: up to the outage, no server had announced any recorders but the seven. With one `vouch --all` added, every range is led 15 s after the start, and the seed passes all checks.
Neither the servers' rule nor the check changed between c25424ec and 66eafd35.

**A wrong guess.** One range showed a joint configuration with two dead old voters, as if it had lost its majority. That was only its applied descriptor. Both survivors had logged the end of the move.

**A worse form** turned up in the scenario. If the last replica went to a server that held none, the saved descriptors count the emptied server and not yet the new one. Three of six run, and `vouch` does not help.
That ends when a dead server returns. In this layout it also ended after a minute, when the control range replaced its dead voter, which held nothing else.

| Option | Why not now |
|---|---|
| Count the holders in logged memberships too | It must not shrink the quorum: an entry may be uncommitted, and reports went to the old recorders. It changes the argument for safety. |
| Have the check decide on `vouch` by the saved holders | It matches "When a server waits" in the guarantees, but asks less of the servers, so it needs a review of its own. |

The seeds used to step around the worse form, by starting dead servers until the survivors had the quorum that they count. They now leave them dead for the whole outage, and count the known issue where it shows.

**An attempt.** The window is as long as `checkpoint.ms`: with 60 s, both forms still show 3 s after the move. We had a change of a range's voters, or of the list of servers, begin a checkpoint at the next tick.
That healed both forms with 60 s, and the three known issues' tests too. But a loss of power 0.3 s after a move onto a spare still waited, and one case of `writesGoOnThoughTheirLeaderReachesTooFewServers` failed. Neither was traced, so it was left out.

**Narrowed.** Such a change now begins a checkpoint within 0.5 s, whatever `checkpoint.ms` is (`OutageScenarioTest.soItDoesIfCheckpointsAreRare`, which failed before). Nothing changes at the default.
With a longer setting, moves cost up to two checkpoints a second. No checkpoint can close the window: that takes the first option above, for which there was no time.

**Tests.** In `OutageScenarioTest`, `aLossOfPowerJustAsADeadServerWasEmptiedNeedsOneVouch` and `aLossOfPowerJustAsADeadServerWasEmptiedOntoASpareLeavesNoQuorum` show the two forms as known issues.
`aLossOfPowerSoonAfterADeadServerWasEmptiedEndsUnaided` shows that both are over 3 s after the move.
