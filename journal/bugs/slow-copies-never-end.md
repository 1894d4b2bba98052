# With a low rate and large pieces, an empty server was never filled

## Found by

A model testing the core under faults.

## How it showed

With `snapshot.mb-per-s=1` and `snapshot.chunk-bytes=4194304`, a replaced disk had no item after 150 s.

## Cause

Two copies shared the rate, so each sent a piece every 8 s. The receiver gives a copy up after 6 s of silence, and it began again from nothing.

## Fix

A sender that waits for the rate sends an empty piece every second, which older servers take too. Smaller pieces, as the finder proposed, would not
do: one row may be a megabyte, and eight copies may share the rate.

## Cost

None at the default settings.

## Test

`SlowCopyScenarioTest`, which failed before.
