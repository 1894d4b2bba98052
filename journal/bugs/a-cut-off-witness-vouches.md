# A server that was cut off vouches for a disk that lacks acknowledged writes

This is open.

## Found by

Reasoning, when old disks were first detected. A model then showed it on real processes, with an old copy and with a decayed end of the log.

## How it showed

n3 was cut off. n1 and n2 acknowledged writes and were killed. n1 returned without those writes and met n3, and the ranges served old values.

## Cause

n3 had run throughout and had seen n1's last beat, which was enough to confirm the disk and to end its doubt. n3 cannot tell this from n1 and n2 losing power together,
and we had decided that the range must serve then.

## An attempt

The range can wait instead. This rule was built and worked, but is not in the code: it reverses what several fault tests assert, and nobody had reviewed that.

| Where | Change |
|---|---|
| `Sightings` | Notes when it last sighted each node. A `Testimony` lists the others whose last sighting is within two beats of the subject's. Other servers may ignore that field. |
| `RollbackDetector.judge` | A first-hand testimony confirms alone only if it lists no voter that has yet to answer. Meanwhile the server asks again, since after a quick restart a live voter is listed too. |
| `RollbackDetector.vouchedFirstHandBy` | False if the testimony lists any voter, so the doubt about the end of the log stays. |

Both cases then waited on real processes, and the error named the missing server. In the simulator `recover` went on from there, and lost nothing of a sound disk.

Its cost: of three servers, two that stop within 2 s of each other must both return, or `recover` must run. These tests assert the opposite, or rely on it:

| Test | Change that it needed |
|---|---|
| `MajorityCheck`; `majority-killed` and `unmounted` in `meander check` | With three servers, a restarted victim must wait and name the other. `Outages` must bring that one back before it asks for the layout. |
| `OldDiskScenarioTest.twoServeWhileOneOfThemRunsThroughout`, two cases in `RollbackDetectorTest`, two in `ExpiryScenarioTest` | 3 or 4 s between the two failures |
| The tests of a wrongly confirmed disk | The witness's links break 4 s apart |

With those changes 300 seeds passed, as did one run of those two faults on three servers.

The rule leaves:

- A witness whose two links break more than two beats apart. Closing that needs the server to tell its witnesses whom it still hears.
- Most of a disk's peers vouching together, in a cluster of four or more. Refusing them needs a way on that, unlike `recover`, does not hold up all writes.
- A range in doubt whose error does not name the missing server, in a cluster of four or more.

We also weighed serving when the witness saw the connections close, as after a kill. But a proxy or a firewall closes them too.

## Test

Two expected failures in `KnownIssuesScenarioTest`: `aPeerThatWasCutOffDoesNotVouchForAnOldCopy` and `aPeerThatWasCutOffDoesNotSettleADecayedEndOfTheLog`.
