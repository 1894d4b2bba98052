# An empty disk was ready before it had any range

## Found by

A model testing the operator's tools.

## How it showed

Disks were replaced one after another, each once the last server's `/readyz` was 200. After the second, the ground had lost its majority for good.

## Cause

A server had caught up when all its replicas were level. An empty disk is a new server with none, and with an empty map.

## Fix

It has caught up only when its map is whole, and no range there names another disk of its name.

## Cost

A replaced disk stays unready until its ranges have been copied, or repaired elsewhere.

## Test

`SignalsScenarioTest.anEmptyDiskHasNotCaughtUpWhileARangeCountsOnTheOldOne`, which failed before.
