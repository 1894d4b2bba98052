# A recovery that woke after another had finished took all indexes out of service

## Found by

A model testing recoveries.

## How it showed

Every lookup was `unavailable` for good. The status had no problem, and `recover` found nothing to do.

## Cause

A run suspends the indexes before it holds anything, and servers took that from any run. Only held ranges counted as an unfinished recovery.

## Fix

A server takes a table of indexes only from the run that has fenced it last. A suspended index is a problem in the status, and an unfinished recovery to `recover`. That also covers a run that is killed when it has lost only the control range, and so holds nothing.

## Cost

None.

## Test

`RecoveredGuardsScenarioTest`: `aRunThatWakesAfterAnotherHasFinishedLeavesTheIndexesInService` and `indexesThatAreLeftOutOfServiceAreAnUnfinishedRecovery`.
