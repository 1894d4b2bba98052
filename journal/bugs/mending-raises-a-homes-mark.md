# `recover` could take a new item for one that was deleted

## Found by

A model testing the operator's tools, by reading. It was not shown on real processes.

## How it showed

It did not. It needs a revived home whose copy lags, and an item that got one of the next few versions, as when a bulk load takes versions ahead of the clock.

## Cause

An item on the ground that its home lacks counts as deleted if its version is up to the home's mark. But each mend raised the mark by one, also the empty one that only checks that a run still holds the home.
So the comparison read a mark that covered versions which the copy had never seen.

## Fix

A revived home keeps its mark until the last mend. The first idea was to send no empty mend, but the mends of one pass would still raise the mark for the next.
It needs cluster version 2, since replicas of 0.3.0 apply the same entries.

## Cost

None.

## Test

`HomeStateTest.aRevivedHomeKeepsItsMarkUntilTheLastMend`, which failed before.
