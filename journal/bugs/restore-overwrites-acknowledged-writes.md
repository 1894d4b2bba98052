# A restore set back writes that had been acknowledged

## Found by

The documents asked clients to stay away during a restore. A model testing backups showed the loss on real processes, and that staying away was not enough.

## How it showed

- A restore is killed half way, a client puts ten items, and the restore is resumed. All ten have the backup's value again.
- A restore stalls, and a second run says that it is complete. Clients write. The first wakes, and sets 25,000 of 100,000 writes back.

## Cause

A restore's puts were ordinary ones, and no server knew of it. Its process looked at the ledger only between parts.

It had a twin: a process that stalled after it had seen the cluster empty would wake to find no ledger, and begin a whole restore over live data.

## Fix

The homes now keep the two apart (`RestoreFence`). A restore's writes carry its number. The first closes a home to all other writes, and the restore sends one to each home before it loads anything.
It ends by dropping its own layer, whose cut opens each home and makes it refuse that number for good. So giving a restore up is what it was, and a drop's order and persistence come for free.

The ledger begins as a claim, and gets its number only when the cluster has been seen empty after that. A restore's put leaves an existing item alone, for a write that came just before the fence.

Putting only if absent would have kept clients' puts, but brought back what they had deleted. Registering processes in the ledger with a deadline would only have narrowed the window.

## Cost

A restore needs cluster version 2. Other clients' writes are refused until it is complete or given up. Its last step is a drop, which reads any range that is not in memory.
Searches during a restore still find only some items.

## Test

`HomeRestoreTest`, and in `BackupCommandsTest`: `aRestoreThatStallsUntilAnotherHasCompletedWritesNothingMore`, `anUnfinishedRestoreKeepsOtherWritesOutUntilItIsGivenUp`,
`aRestoreThatClaimsTheClusterTooLateTakesItsClaimBack` and `aRestoreThatTheLastReleaseBeganIsResumedAndSparesWhatWasPutMeanwhile`.
