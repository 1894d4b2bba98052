# A rebuild of over 30 s fails `recover`

## Found by

A model trying to break [the rebuild that streams](recover-runs-out-of-memory.md).

## How it showed

With the survivor's reads slowed to 3 MB/s, the command exited 5 with "range N is no longer here", though the range was founded. A second run finished, and nothing was lost.

With a drop in the log's tail and 142,000 kept rows, both of two attempts timed out, and nothing was served. The machine was very busy, and there was no control at that size.

## Cause

The command sends its request again after 30 s, and the server starts a second rebuild beside the first. The first then removes the copy, which the second now reads a page at a time. So this is a regression.

With a drop in the tail, `Rebuild` replays that tail for every page.

## Fix

This is open, and no fix was attempted. A repeat could wait for the rebuild under way, and the command for as long as that gets on.

## Cost

None.

## Test

`RecoveryFaultsScenarioTest.aRebuildMayTakeOverHalfAMinute` is expected to fail.
