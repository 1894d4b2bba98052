# A server that was cut off vouches for a disk that lacks acknowledged writes

Fixed from cluster version 2, but for two cases with a further fault, which [stay open](#what-is-left).

## Found by

Reasoning, when old disks were first detected. A model then showed it on real processes, with an old copy and with a decayed end of the log.

## How it showed

n3 was cut off. n1 and n2 acknowledged writes and were killed. n1 returned without those writes and met n3, and the ranges served old values.

## Cause

n3 had run throughout and had seen n1's last beat, which was enough to confirm the disk and to end its doubt. n3 cannot tell this from n1 and n2 losing power together,
and we had decided that the range must serve then.

## Fix

The range waits instead. With each beat a server names the voters that it has not sighted for two beats (`Partings`). A witness passes on the last word of either side,
and a silent voter is waited for unless it had parted from the disk. The same test ends a doubt about the end of the log. Errors and `status` name that voter, and
`meander vouch` takes the operator's word in its place. That touches one server, and holds up no write.

| Tried or weighed | Why not |
|---|---|
| The witness compares the times at which it last saw the two | It was built first. It misses links that break more than two beats apart, and most of a disk's peers vouching together. |
| Partings in memory only | An operator who restarts the witnesses would turn them into a majority that "lost power with it". So a witness saves them once it has outlived the server by three beats. |
| The server logs its own partings | It cannot know that a voter outlived it and then said so. That is "one is dead and another restarts" too. |
| Serve when the witness saw the connections close | A proxy or a firewall closes them too. |
| Send the operator to `recover` | It loses nothing of a sound disk, but holds up all writes while it compares, and gives up the silent disk. |

Three more faults in the same code were suspected from reading or met on the way. Each has a case in `RollbackDetectorTest`:

| Fault | Fix |
|---|---|
| Hearsay that proved a wrongly confirmed disk old skipped the test for a fork. The server with the later writes was then never told to stop. | One path for both proofs, and a disk that is outdated still reports the fork. |
| A server that is no peer, and so is told of no beats, could be the witness at first hand. It is asked when hearsay names it. | Only peers count. |
| A witness that was asked again after the disk was confirmed spoke of the new start, and that ended a doubt. So did a second restart. | Such a testimony is ignored, and a server in doubt names no partings. |

## Cost

Above four servers, [pair reports](../dead-peers.md) have since ended most of these waits.

Of two servers that share a range and stop within about 2 s of each other, the first to return waits for the other or for `meander vouch`, with all its replicas.
So does one whose peer died in the 2 s before it restarted. A kill of all that is spread over more than 2 s can end likewise. A beat is 3 bytes longer, and about 15 more for each silent voter.

## What is left

In each case the servers in reach are, bit for bit, as in a history in which they must serve.

| The old copy passes if | It looks like | To refuse it |
|---|---|---|
| n2 is dead. n3 is cut off as n1 is copied. n2 returns and goes on with n1. Both stop, and n1 is set back. | n2 is dead, and n1 restarts | Either no server may restart while another is dead, or n1 and n2, a sound majority, may not serve until n3 is back. |
| Most of n1's peers lose power as it is copied. n1 and n2 go on and stop, and n1 is set back. | All lose power, and n2 stays dead | After a loss of power, every peer of each dead server would need an operator. |

A decayed end of the log passes in the first case only if all that n1 logged after the cut decays. In the second the replica stays in doubt.
At cluster version 1 the old rule holds, since 0.3.0 names no partings and a roll must be able to go on with a server dead.

## Test

`OldDiskScenarioTest` (`aPeerThatWasAwayCannotVouch`, `aPeerWhoseLinksBreakOneAfterTheOtherCannotVouch`, `aPeerThatWasCutOffDoesNotSettleADecayedEndOfTheLog`,
`oneOfTwoThatStoppedTogetherWaitsForTheOtherOrForTheOperator`) and `RollbackDetectorTest`. The seeds and `meander check` now copy a disk at the very moment of a cut too.
What is left has two expected failures in `OldDiskLimitsScenarioTest`, and the cost one in `PartingScenarioTest`.
