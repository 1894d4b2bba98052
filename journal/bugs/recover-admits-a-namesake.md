# `recover` let in an empty server under a running server's name

## Found by

A model testing the operator's tools.

## How it showed

A replacement was started with the survivor's `--name`. After `recover`, `status` said "Healthy" with two servers named n3, and `drain n3` reached either.

## Cause

With the control range down, a recovery lists every server that answers, without the roster's check of names.

## Fix

The plan is refused, also in a look, if a server that is not yet listed shares its name with another that answers and stays.

## Cost

None.

## Test

`RecoveryFaultsScenarioTest.anEmptyServerIsNotLetInUnderARunningServersName`.
