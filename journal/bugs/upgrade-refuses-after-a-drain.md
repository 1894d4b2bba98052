# `upgrade` went on asking for a drain that had been done

## Found by

A model testing the operator's tools.

## How it showed

`upgrade` said to drain a dead server, and refused in the same words after the drain, until that server had been silent for `repair.after-ms`.

## Cause

It waited for every server that holds a name, and a drained one does until the roster writes it off.

## Fix

It leaves out a server that is silent, is being drained and holds no replica. If that one returns with the old release it exits with 2, and no range misses it.

## Cost

None.

## Test

`UpgradeScenarioTest`.
