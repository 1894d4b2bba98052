# A loss of power took the history's folder

## Found by

A model testing the feed, on real processes with a file system that drops what was not synced.

## How it showed

All three servers lose power soon after a layer is first recorded. The items are there, but `data/history` is gone, and every cursor has expired.

## Cause

The folder was never synced into its parent. The test of lost power wrote no history, so it could not see that.

## Fix

Each process syncs the folder's name before its first append, also if it finds the folder, whose maker may have been killed. That costs one sync.

## Test

`PowerLossTest.nothingThatWasReportedAsSafeIsLost`, whose checkpoints now append history and whose checks read it back.
