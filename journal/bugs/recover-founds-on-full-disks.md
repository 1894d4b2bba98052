# `recover` made voters of servers that were too full to take the rows

## Found by

A model testing the operator's tools.

## How it showed

Two of five servers were below their reserve, and three had room. Either `recover` exited 0 with two copies of most ranges, so that one death stopped everything; or it stopped after two minutes with "the range is not on this server".

## Cause

`Founder` ranked servers by state, zone and count, never by room. A server below its reserve refuses snapshots.

## Fix

The survey says who is below the reserve, and such servers are chosen last, even at the price of two replicas in a zone. If a range would have only one copy, the command stops before it founds anything, and names the full servers.

## Cost

With room on only two servers, the third seat still goes to a full one. That range has two copies until space is freed, and `status` reports the full disk meanwhile.

## Test

`RecoveryFaultsScenarioTest.serversBelowTheirReserveAreNoVotersWhileOthersHaveRoom` and `theFullServersAreNamedIfNoSecondHasRoom`.
