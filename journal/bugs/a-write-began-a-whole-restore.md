# After a recovery, a write of a mirror or of one layer closed the whole cluster

## Found by

A model testing the standby, and a review of the design.

## How it showed

A recovered standby became an unfinished restore, which could be neither mirrored nor promoted. The restore of one layer closed all others.

## Cause

A write with a higher number than the home's began a restore of that number. A write does not say what its restore is of, so that was one of all layers.

## Fix

By [the rule](../authority-in-the-log.md), such a write is refused. A mirror that is refused takes over again, and ends only if it then finds a promotion or a successor. Two tests had begun their restores with a write, and now begin them as the command does.

## Cost

Three bytes in each entry of a home. It holds from cluster version 6 on.

## Test

`HomeRestoreTest#fromVersion6OnAWriteBeginsNoRestore`, and `RecoveredGuardsScenarioTest#aMirrorWhoseNumberTheStandbyHasLostTakesAnother`.
