# A rebuild of over 30 s failed `recover`

## Found by

A model trying to break [the rebuild that streams](recover-runs-out-of-memory.md).

## How it showed

With the survivor's reads slowed to 3 MB/s, the command exited 5 with "range N is no longer here", though the range was founded. A second run finished, and nothing was lost.

With a drop in the log's tail and 142,000 kept rows, both of two attempts timed out, and nothing was served. The machine was very busy, and there was no control at that size.

## Cause

The command sent its request again after 30 s, and the server started a second rebuild beside the first. The first then removed the copy, which the second reads a page at a time. That was a regression.

With a drop in the tail, `Rebuild` replayed that tail for every page, with all notes and the names of all kept rows.

The twin: a recall of kept rows reads a whole range, and had 5 s for it. On a slower disk no run could finish.

## Fix

- A server counts the rows that it reads for a recovery (`ReadCount`). The command already asked the server of a slow call every 5 s whether its disk was full. The call's timeout now begins anew whenever that count has risen.
  That holds for surveys, revivals, loans, scans and recalls. A search of set-aside folders keeps its 300 s.
- A revival still comes twice if its link breaks. The second then shares the first's answer (`Repeats`).
- On the ground, the tail is applied once to the notes and the named items. A page goes only through its drops, splits and merges. A home has no notes, and its pages still take the whole tail.

Repeating the request for as long as the count rises was weighed first. A read that ended between two attempts would have begun again for ever.

## Cost

A server whose disk hangs is given up on up to 12 s later than before, for each of the two attempts. One of 0.3.0 gives no count, and has the fixed timeouts.

## Test

The three `aRebuild` tests of `RecoveryFaultsScenarioTest`, and `RebuildScenarioTest`. Its test of a drop in the log checks the result, not the time.
