# One put blocked a call of overlapping fences

## Found by

A model testing watches, on real processes.

## How it showed

An item of 50 kB is put inside 5,000 overlapping fences. The call ended as `too_large`, and again after six events at each resumption.

## Cause

The value was counted once for each event, though they all share one item.

## Fix

Neighbouring events with the same item count it once. Pages are still cut by what their events take when encoded. That costs nothing.

## Test

`WatchScenarioTest.aLargeItemMayEnterManyFencesAtOnce`.
