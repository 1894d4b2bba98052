# A mirror lifted protections of a promoted cluster

## Found by

Models testing the standby.

## How it showed

A layer that was protected at the printed time was not so after the promotion. And a mirror that woke after a promotion lifted a protection that had been set since.

## Cause

To get a drop through, the mirror lifted the protection, and left it to a later comparison to put that back. Its changes of policies, indexes and grants first asked for a promotion and then acted, with any time in between. A restore's had no test at all.

## Fix

A drop with the open number needs no lift. By [the rule](../authority-in-the-log.md), the other changes carry the number too.

## Cost

Until cluster version 6 the mirror still lifts.

## Test

`PromotionScenarioTest`: `aMirrorsDropNeedsNoLiftOfTheProtection` and `itsChangesOfPoliciesIndexesAndGrantsHaveNoEffectAfterThePromotion`.
