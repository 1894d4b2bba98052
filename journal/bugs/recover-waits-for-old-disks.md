# A later `recover` waits 42 s for disks that an earlier one gave up

**Found by** a model testing the operator's tools, on real servers.

**How it showed.** In a cluster of five, a second recovery gave up two disks, and waited 44.5 s after its fence. Without the first recovery it waited 6.3 s. Recoveries of six snapshots took 64 to 122 s. No data was lost.

**Cause.** The wait counted every silent disk that was given up, whichever run did that, since that run may have been interrupted before its own wait. With three, it waited for as long as a whole range could go on.
It also counted disks that their servers have set aside, and waited again in each round of the fence and each rerun.

**Fix.** `GivenUpDisks`. The run fences until its plan stands, and then waits once. The time counts from the last fence that told some server something new, so a server that only restarts adds nothing.
A disk does not count if a server of its name answers and has its folder set aside. After the wait its record gets a higher revision, which says that it has stopped, and later runs leave it out.

| Weighed | Why not |
|---|---|
| Leave out a disk whose address an empty server has taken | A pod on a cut-off node and its successor have one name. The old one may still run. |
| Count from the first fence | A server that answers only in a later round may have renewed the lease until then. |
| Take the roster's record as proof of the wait | A run that finds nothing lost also writes the roster, and waits for nothing. |

**Cost.** One more survey after a wait. A run that is interrupted before it has founded the ranges leaves the wait to the next. Disks that 0.4.0 gave up are waited for once more.

**Test.** `SecondRecoveryScenarioTest`. The second recovery's wait fell from 44 s to 6 s, and five set-aside disks take none.
