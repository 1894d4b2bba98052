# A mirror's last drop deleted writes of the promoted cluster

## Found by

A model testing the standby.

## How it showed

The mirror's drop waited for a paused server while `promote` ran. Programs wrote to the layer, the server woke, and the drop deleted 8 of 56 acknowledged writes.

## Cause

The mirror's number was tested only when its request came. The run lived on for 2 s, and by then the home was no standby, so nothing stood against any drop.

It had two twins. A home could be opened before a drop that had begun reached it. And a mirror took a cluster for its standby if any one home was, and then deleted the writes of the others.

## Fix

By [the rule](../authority-in-the-log.md), the step that begins a drop carries the number, and `promote` first takes a new one in all homes. A mirror takes over a cluster with items only if all its homes are a standby's.

## Cost

`promote` opens no home until all have a leader, and any drop has ended.

## Test

`PromotionScenarioTest`: `aDropThatHasYetToBeginDeletesNothingAfterThePromotion`, `noHomeOpensWhileADropThatHasBegunHasYetToCloseAnother` and `noMirrorTakesOverAClusterOfWhichAPartHasTakenWrites`. `HomeRestoreTest#aDropAPolicyAndAnIndexOfAMirrorAreTestedWhenTheyAreApplied`.
