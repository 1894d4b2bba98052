# Another restore opened a layer that was half restored

## Found by

Models testing recoveries and upgrades.

## How it showed

A recovery lost the item `progress`, and the restore of a second layer then succeeded. The first layer answered with 171 of 6,000 items, and its own restore said that it was complete. A refused `restore` of 0.6.0 did the same, by writing over that item.

## Cause

Only the item kept restores apart. In the ranges, a higher number replaced the open one, and a drop under any number ended it.

## Fix

A restore tells the ranges when it is about to load. From then on they refuse another's beginning, and the layer's own home refuses another's drop. A drop without a number still gives it up. [The options](../authority-in-the-log.md#options) say why claims still give way.

## Cost

It holds from cluster version 6 on, for a restore that has been begun or resumed by 0.8.0. A restore that is refused leaves its claim in `meander-restore`.

## Test

`LayerRestoreScenarioTest#noOtherRestoreReplacesOrEndsOneThatIsLoading`.
