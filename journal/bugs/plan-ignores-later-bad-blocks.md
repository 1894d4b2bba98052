# `recover --plan` went on past bad blocks that it found after its fence

## Found by

A model testing the operator's tools.

## How it showed

The survivor's files were damaged while the command fenced the ranges. It exited 0 with 48 of 3,000 items gone, though the plan had shown no damage. Without `--plan` it stopped.

## Cause

The plan's code is compared only with the first survey, since fences change what servers hold. Later surveys were held to its silent disks and empty ground, but not to its bad blocks.

## Fix

`Consent` keeps those too.

## Cost

None.

## Test

`RecoveryFaultsScenarioTest.aCopyThatDecaysDuringTheFenceIsNotUsedByAnEarlierPlan`.
