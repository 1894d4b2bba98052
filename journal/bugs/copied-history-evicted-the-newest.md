# Copied history pushed out the newest changes

## Found by

A model testing the feed, on real processes.

## How it showed

The history is at `history.mb`, and three servers are replaced one by one, each with a drain. A cursor that lags by 1% of the history expires. Each new server has copied all of it, and can use none.

## Cause

Blocks were deleted from the start of the file. On a new server that is where the live records are, and the copies of older ones follow. Deleting a block gives up all times up to its last, and so all the copies.

## Fix

The block with the earliest last record goes first, wherever it lies, and a segment is deleted once no block is left in it. A copied block gets a segment of its own, or a live neighbour would hold its space past the cap.

Copying the newest first was ruled out on paper: the live block at the start of the file still goes before any copy.

## Cost

A file and a sync for each copied block, some 4,000 for a full history. 0.5.0 would count the offsets between segments as used, so they are skipped only after `meander upgrade`. What is copied until then may keep its space for longer, until the live records beside it go.

## Test

`FeedScenarioTest.aFullHistoryThatIsCopiedLosesItsOldestChangesAndNotItsNewest`.
