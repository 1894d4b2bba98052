# Items expired early after `recover` founded the control range again

## Found by

A model reviewing the fix for leaping clocks suspected it. A model testing the operator's tools showed it on real processes.

## How it showed

The wall clocks had once been set forward by an hour. After a recovery, all 100 items with 30 minutes to live were gone.

## Cause

The clocks' lead was only in the control range, which `recover` founds with nothing but the roster.

## Fix

Every server saves the last lead that it was told, and reports it (`SavedTime`). A control range that has none logs the newest of those before it tells the time.
Copying it from a surviving replica would have failed where none survives.

## Cost

One small checkpoint on each server every 5 minutes.

## Test

`ExpiryScenarioTest.aRecoveryKeepsTheLeadOfClocksThatOnceLeapt`, which catches `saved-lead` in `sim/mutate`.
