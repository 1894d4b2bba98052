# One flipped bit made `recover` undo every delete since an old copy

## Found by

A model testing the operator's tools.

## How it showed

Of three servers, one lost its disk and one came back on a snapshot. The third had one flipped bit in a run of 20 recent puts. `recover` exited 0, and all 5,000 items that had been deleted
since the snapshot were back. None was listed.

## Cause

Two earlier fixes were each safe only without the other. [An old copy lends its items](recover-prefers-an-old-copy-to-a-damaged-one.md) at the keys of a bad block, and the homes then remove those that had gone.
[A damaged home starts empty](old-home-undoes-deletes.md), and removes nothing. A small run has one block, which lies between nearly all keys, so one bit set off both.

## Fix

The keys of that block are now taken from its rows' marks, which are in the run's index and survive the block. And before an item is lent, a damaged home is asked about it (`Denial`).
It is left out if the home's readable rows and its log lack it, and no bad block may hold its row. Both parts are needed: a mark of such a block covers a whole city on the ground, but only one home key in 8,192.

Ideas that were dropped unbuilt:

| Idea | Why not |
|---|---|
| Lend only rows that are newer than the bad run's start | No run records that, and the versions in older runs do not show deletes. |
| Lend nothing whose home is damaged | It loses items that another copy has. |
| Keep the damaged home outside the marks | Applying its log without some rows can give other items other versions. |

A deleted item still returns if its home key shares a mark with a lost row, since no disk then has a trace of the delete. Such a row [now goes to the file](recover-revives-rows-without-proof.md).

## Cost

Each page of a loan reads the damaged homes once. One new request, so their server must run 0.4.0.

## Test

`LoanScenarioTest`, which failed before, and `BadBlockTest.aSmallRunLosesOnlyTheKeysAroundItsRows`. On real processes none of the 5,000 came back.
