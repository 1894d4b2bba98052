# With slow checkpoints, a split takes its new ranges out of service for seconds

## Found by

A model trying to break [the fix for backups beside slow checkpoints](slow-checkpoints-stop-a-backup.md).

## How it showed

With 0.6 s or more for every sync but the log's, each split failed 102 to 179 searches and some puts as having no majority, with all servers up. No answer was wrong.

## Cause

By reading: a split's parts take part in Raft only once a checkpoint holds them. The lease that they inherit runs out before that.

## Fix

This is open.

| Weighed | Why not |
|---|---|
| The parts vote at once | In a trial in the simulator no search failed. But `SavedState` replays only the logs of ranges that a checkpoint holds, so a restart would forget a part's votes and acknowledged entries. That is by reading: the one loss of power that we tried lost nothing. |
| Keep those logs, and replay them once the parent has split again | Until then they must outlast checkpoints, keep out snapshots of the part, and be read by `recover`. That is a new format, and a mistake in it loses writes. Not built. |
| The parent renews the parts' leases | It does not know of a part's later leader, so this needs a new rule of the leases. Writes would still fail. Not built. |
| Calls wait for the checkpoint | A client gives up on a range after a failover's time, whatever the servers say. |
| No splits beside slow checkpoints | Ranges on such disks would grow without limit. |

## Cost

None.

## Test

`SlowSplitScenarioTest` is expected to fail.
