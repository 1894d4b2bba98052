# With slow checkpoints, a split takes its new ranges out of service for seconds

## Found by

A model trying to break [the fix for backups beside slow checkpoints](slow-checkpoints-stop-a-backup.md).

## How it showed

With 0.6 s or more for every sync but the log's, each split failed 102 to 179 searches and some puts as having no majority, with all servers up. No answer was wrong.

## Cause

By reading: a split's parts take part in Raft only once a checkpoint holds them. The lease that they inherit runs out before that.

## Fix

This is open, and no fix was attempted. The parts could be recovered from the parent's log, and so vote at once. Or the parent could go on renewing the lease for them.

## Cost

None.

## Test

`SlowSplitScenarioTest` is expected to fail.
