# What no rule can tell apart

## The problem

Five known losses and wrong answers were said to be impossible to fix. That is a convenient thing to believe, so a second model tried to refute each. A case is impossible only if there are two histories
that leave the deciding servers with the same disks and the same messages, and one of them must serve. A refutation either finds a difference, or makes the bad history unable to happen.

None of the five fell. They are now [the fault model](../docs/guarantees.md#the-fault-model), and their tests assert what happens. The same attempt did refute a sixth claim, that
[pair reports](dead-peers.md#what-the-limit-is-now) had left the first limit as it was.

## An old disk serves

| Must serve | Loses a write |
|---|---|
| B is dead. C is cut off, and A stops at that moment. A starts and meets C. | B is dead. C is cut off, and A's disk is copied. B returns, and saves a write with A. Both die. A starts on the copy and meets C. |
| All lose power. All but B return. | All but A and B lose power, and A's disk is copied. The two save a write and die. All but B return, A on the copy. |

A's disk and C's are equal in both columns, and only B's differs.

| Attempt | Why it fails |
|---|---|
| Keep A's count of syncs outside its disk, in memory that lasts until a reboot | A restore usually comes with a reboot or a new machine, and so does the left column. |
| Look at inodes, change times or the volume's id | A snapshot of the block device has the same. |
| A counter in a TPM or an outside service | It would tell, but it is another replica that each acknowledgement must wait for. |
| Forbid two replicas to go on alone | Pair reports do that above four servers. With three, two that go on are the promise. And a pair that has been reported may go on for some seconds after its recorders have lost power. |
| Have a quorum sync a report for each acknowledgement of a pair | It would close the second row for a reported pair, at a round of syncs across the cluster for every write of a degraded range. It does nothing for up to four servers. Not built. |

Test: `OldDiskLimitsScenarioTest`.

## Two that die together

[Pair reports](dead-peers.md) were to let one of two such servers return alone. Their author then withdrew that for two zones, and a second model tried to refute the withdrawal. It holds, and for two single servers too.

| Should serve | Loses a write |
|---|---|
| Zones A and B die at one moment. A returns. | Zone C is cut off at that moment, and A's disks are copied. A and B are a quorum, and save a write. Both die, and A returns on the copies. |
| Servers A and B die at one moment. A returns. | At that moment A's disk is copied, and the other machines with their memory. A and B save a write, and die. All but B are set back. |

Every running disk and process is equal in both columns. In the first row, whatever A and B wrote is gone with B and the restore, so no report can help. C can only tell the silence of a cut from that of a dead machine, and they are the same silence.
In the second, any quorum that includes A and B will do in place of all. Neither right column is within 0.4.0's limit, so both left columns wait for `vouch`.

| Attempt | Why it fails |
|---|---|
| A's machine has not rebooted | A folder can be restored without a reboot. And a loss of power is a reboot. |
| A's count of syncs in memory that lasts until a reboot | It would heal two processes that are killed, and no loss of power. But a volume can run on another machine meanwhile, and come back to the first as a copy that has that very count. 0.4.0 waits there. |
| A stopped in good order | Already used: it parts from all its voters. |
| Make a new pair wait for seconds, and distrust a recorder that others have missed for that long | The others can be set back too. It would narrow the second row and not close it, and lengthen every failover. |
| Let a quorum need a server of the third zone | It closes the first row, but then the loss of one zone stops the other two. |

None was built. A server that is itself restored with its memory does not start at all, and looks as if it had been paused. By argument, no release has caught that while the servers that saw it go on were away. The fault model now says so.

Tests: `aWholeZoneOfRecordersMayBeOldCopies` and `theOnlyRecorderMayBeRestoredWithItsMemory` in `HiddenWritesScenarioTest`, and the three in `OutageScenarioTest` that need one `vouch`.

## Copied folders

| Must serve | Lacks writes |
|---|---|
| All stop. Three folders move to new machines, and start beside the fourth server. | All stop, and three folders are copied. The originals run, take writes and stop. The copies start beside the fourth server, which was off throughout. |

A move between machines is a copy whose original is never started again. Only the originals know which it was. A flag that says "this folder has moved" would tell them apart only if nobody set it by habit,
and where every start has a new address, as in Kubernetes, it would always be set. The fourth server could wait for the old addresses, but they are silent in both columns.

Test: `CopiedFolderScenarioTest.copiesThatAreToldToJoinALiveServerAreTakenForTheOriginals`.

## A majority that was given up goes on

| Must serve | Saves writes that are lost |
|---|---|
| C dies, and A and B go on. | C is cut off, and is recovered as the only survivor. A and B go on. |

A and B get no message in either. C's side cannot tell either: to it, A and B are dead or cut off. A lease from C would stop them, but would also stop them in the left column. An arbiter
outside the cluster is one more voter, and the same two histories exist with it on A's side. A client that has seen the recovery can tell A and B, but one on their side has not. What remains is to switch them off, which the plan asks for.

Test: `GivenUpMajorityScenarioTest`.

## No trace

| Recovery is right | Recovery is silently wrong |
|---|---|
| C stops. A and B lose their disks. | C stops. A and B save or delete an item, and lose their disks. |

C's disk is the same. To leave a trace, every write would have to reach a server outside its majority before it is acknowledged. That is a larger quorum, and the case returns with one more lost disk.
A client could keep receipts, but `recover` reaches no clients, and they too may be gone.

A salvage, one old disk beside empty ones, and a deadline whose home has lost all disks are this case again.

Test: `RecoveryLimitsScenarioTest`, the two tests on what no disk has a trace of.

## Late expiry

| The item must stay | The item is due |
|---|---|
| All machines reboot in a minute, and their wall clocks come back a day ahead. | All machines are off for a day. |

Uptimes start at zero in both, and the wall clocks and the disks are equal. A clock that NTP has set is a wall clock that somebody vouches for, and a wrong time server is the usual way in which all
leap together. So one promise had to go. A late item can be deleted and a deleted one cannot be brought back, so [expiry](expiry.md) is late, and the operator supplies the missing fact with `meander expire`.

Test: `ExpiryScenarioTest.clocksThatLeapWhileAllMachinesAreOffDeleteNothingEarly`.

## Two that came with the fixes

- **A request that the network holds.** The gateway gets the same bytes at the same moment as from a caller that has just sent them. A deadline in the request would tell, but Redis has no place for one, and in HTTP it would trust the caller's wall clock.
- **Two fast monotonic clocks.** They outvote the third, exactly as two right clocks outvote a slow one. A margin in proportion to the time to live would cover a given rate, and make every long-lived item late by it. Homes [now follow the slowest clock](bugs/two-fast-clocks-expired-items-early.md), which leaves only clocks that all gain alike.
