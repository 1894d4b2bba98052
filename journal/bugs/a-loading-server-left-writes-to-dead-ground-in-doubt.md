# A loading server left writes to dead ground in doubt

## Found by

A model that read the change which lets writes wait for loading servers. It was never released.

## How it showed

In the simulator, some ground has had no majority for 12 s, and one replica of the writes' home is loading after a restart. Of 80 writes to that ground, all took
their whole timeout, and 30 ended as `outcome_unknown`. They must be refused.

## Cause

While any replica of its home was loading, the client sent a write again after every `unavailable`, whatever the reason, up to its deadline. An attempt that was under way then left it in doubt.

## Fix

A write waits for a loading server for half of its timeout. That rule had applied only to writes that waited for their home's leader.

## Cost

Such a refusal still takes half of the timeout, since the client cannot tell dead ground from ground that is loading.

## Test

`ColdStartScenarioTest#aLoadingServerLeavesNoWriteToDeadGroundInDoubt`, which catches `loading-half` in `sim/mutate`.
