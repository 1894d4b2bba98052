# A recovery lifted protections without a word

## Found by

A model testing recoveries.

## How it showed

The three disks of one home were lost. After `recover` its layers were unprotected, and a drop deleted one. One bad block in a home cost 5 of 12 protections.

## Cause

A policy was only in its layer's own home. A home with a bad block kept nothing but its time.

## Fix

Every home has a copy of all protections (`PolicySpreader`, `PolicyCopies`), and a revived home takes up those that are newer than its own. One with a bad block keeps its own, and any that its log may have set. The plan names what can still be lost: a change that no surviving disk has. See [the options](../authority-in-the-log.md#options).

## Cost

A change of a policy is one entry in every home. A lift that a home has missed can be undone by a recovery. The copies begin with cluster version 6.

## Test

`RecoveredGuardsScenarioTest`: `aLayerStaysProtectedThoughItsHomeIsLostWhole` and `aHomeWithABadBlockKeepsItsProtections`.
