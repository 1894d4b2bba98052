# During an upgrade, a write after one in doubt halted the servers of 0.3.0

## Found by

A model testing the operator's tools, on real servers of both releases. No release had it.

## How it showed

One server of three ran the new release. A new gateway's write ended `outcome_unknown`, and it wrote that item again. The two old servers halted with "field 19 of Write", and again at every start.
With only old servers, that gateway's writes of the item were `invalid` from then on.

## Cause

[The fix for items in doubt](item-in-doubt-blocked-after-restart.md) added a field to a write. The home ignored it at cluster version 1, but logged the write whole. And the client sent it to any server.

The simulator's upgrades could not see that: its old build is the new code with another version number, and reads every field. The rolls on real servers had no write in doubt.

## Fix

A client sends the field only when the server's last reply showed cluster version 2. The link's version would not do, since a new server may pass a write on to an old one. A home at version 1 also clears it,
in case the cluster was restored to that version under a running client.

For the twins, the simulator now has the list of 0.3.0's fields. Until the switch, any other field in a client's request or in a logged command fails the run (`ReleasedFields`).

## Cost

None.

## Test

`UpgradeScenarioTest.aWriteAfterOneInDoubtHasNothingThatTheLastReleaseLacks`, and every seed with an upgrade.
