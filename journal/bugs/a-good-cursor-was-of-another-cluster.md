# A good cursor was refused as that of another cluster

## Found by

A model reviewing the change feed, in the counts of a run of `meander check` that had passed.

## How it showed

All servers and the gateway were killed and started again. One call with a good cursor got `invalid`: "the cursor is of another cluster". A consumer takes that for final, and `meander changes --follow` exits on it.

## Cause

A client's threads share one map, but each took the cluster's id over only when it next asked for the map. A thread that had started while the servers were down might not ask for 4 s. Another fetched the map meanwhile, so the call went ahead,
and compared the cursor's id with 0.

## Fix

Feeds read the id that the threads share. The check now fails on any cursor that is refused as `invalid`.

## Test

`FeedScenarioTest.aCursorIsGoodOnAThreadWhoseMapAnotherHasFetched`.
