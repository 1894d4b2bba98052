# A torn append spoilt earlier history

## Found by

A model testing the feed, on real processes with a file system that tears pages.

## How it showed

The power of all three servers fails while each syncs its history. Each then finds a damaged block, and every cursor has expired.

## Cause

An append began in a page that held records of earlier checkpoints, whose log was gone.

## Fix

Before an append, the committed start of its first page is synced to `history/page`. A start writes it back. This is the double write of InnoDB, for one page. The start itself must not tear what was committed after the copy, so it first saves the whole page.

| Other way, on paper | Verdict |
|---|---|
| Pad each append to a page, as the log does | Each checkpoint would end a block. With one a second, the ids of blocks last nine hours. Padding within a block is a format that 0.5.0 cannot read. |
| Keep the last page in the manifest alone | No further sync, but 0.5.0 would take the block for damaged, and there would be no way back from a roll. |

## Cost

One more write of 4 KiB and its sync, in each checkpoint that has history.

## Test

`PowerLossTest.aTornAppendSpoilsNoEarlierHistory` and `nothingThatWasReportedAsSafeIsLost`.
