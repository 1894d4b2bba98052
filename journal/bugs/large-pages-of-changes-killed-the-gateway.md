# Large pages of changes killed the gateway

## Found by

A model testing the feed, on real processes.

## How it showed

Four consumers catch up on 300,000 small items with `limit=1000000`. A gateway with a heap of 512 MB ran out of memory.

## Cause

A page counted each change as its stored row, and held it decoded, at about ten times that.

## Fix

It counts memory as a watch does, and ends at a quarter of `maxAnswerBytes`. The limit of 16 MiB is still of stored bytes. The cost is that a small heap gives shorter pages.

## Test

`FeedScenarioTest.aPageEndsBeforeItsDecodedItemsTakeTooMuchMemory`.
