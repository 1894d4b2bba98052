# One flipped bit made every `recover` run a server out of memory

## Found by

A model trying to break the fixes of `recover`.

## How it showed

300 MB of items lay on servers with heaps of 256 MB. The best copy had one bad block in a run of 3 KB, and a sound copy lagged. Each run killed a server, so the cluster stayed down.

## Cause

The block of a small run lies between nearly all keys, so [the loan](recover-prefers-an-old-copy-to-a-damaged-one.md) covered all the ground, and the founding server held every lent item in memory.
The lender also rebuilt eight ranges at once.

## Fix

The command lists both copies without their values, and borrows only the items that the best one lacks or has older. Loans go one at a time.

A lender that is so old that most items have moved since still lends most of them. Founding each range straight after its loan would bound that too, but founding one may delete a replica that is to lend to the next.

## Cost

Up to four rebuilds for each range that the block spans, one after another.

## Test

`SoundCopyScenarioTest.onlyTheRowsThatWereLostAreLent`.
