# Slow batches of gets became a flood of single ones

## Found by

A model that reviewed many reads, on real processes. It was never released.

## How it showed

Three healthy servers and a gateway had just started, on two cores of a shared machine. Then 24 requests of 10,000 gets each came at once. Of those gets, 217,589 failed
within 15.6 s, and another caller's search took 11.9 s. Once warm, the same cluster failed none of 240,000, and 139 of 400,000.

## Cause

A batch that failed, or made no progress for an eighth of the timeout, started a single get for each of its open items, all at once and outside `maxReads`.
So a busy cluster got a thousand times the requests.

## Fix

A slow batch goes on. Each home's question fails by itself, and items that have been placed are fetched without a home that is late. One call runs 256 single gets at most.
The same burst then failed no get and took 6.5 s, and the search 3.4 s. These are single runs.

## Cost

At cluster version 2 all gets are single, so those of a range that is out can hold up the rest of their call until they fail.

## Test

`ManyGetsScenarioTest`. With homes that were 2 s late, 300 gets had made 12,924 single requests, and now make none.
