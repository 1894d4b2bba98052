# After half a promotion, `status` called a cluster healthy that took no writes

## Found by

A model testing the promotion's two phases.

## How it showed

`promote` was killed while it waited for a paused server. Afterwards `status` said "Healthy" and showed no standby, while the homes were still closed.

## Cause

The control range logs the promotion first, and the status went by that alone.

## Fix

It lists a problem while any range of a promoted cluster reports that it is a standby's.

## Cost

The problem also shows for a moment after a promotion that has succeeded, until the ranges' next reports.

## Test

`PromotionScenarioTest#theStatusShowsAPromotionThatHasStoppedHalfWay`.
