# A torn log made a returning server wait for `vouch`

## Found by

A model that checked records of clients' requests, by reading the code.

## How it showed

In the simulator, one server of five died. The others lost power 10 s later, and one came back with a torn log, and then died too. The first returned, and waited for that one, though they had stopped 25 s apart.
A range with two live replicas was unavailable.

## Cause

A server whose log ends in doubt told its witnesses that it had parted from nobody, so that their word could not end its doubt after another restart.
They took that to mean that it had met the dead peer again, and forgot the parting that cleared the peer's disk too.

With three servers it does not show: the doubt ends in the tick in which the disk is confirmed.

## Fix

It names those that it has parted from, and says that it is in doubt. A witness then keeps what clears their disks, and nothing that clears the speaker's.

## Cost

A field of `Parted`, within cluster version 2.

## Test

`PartingScenarioTest.aServerDoesNotWaitForOneThatStoppedLongAfterIt`.
