# An import under many watches silenced all others

## Found by

A model testing watches, on real processes.

## How it showed

30,000 items are imported into a city that has 12,000 watches. A watch of another layer and city on that gateway got nothing for 40 s.

## Cause

A round was limited by its bytes. The one thread then judged each of its records for each watch, before it did anything else.

## Fix

A round also ends once it has dealt out 262,144 records. That bounds the inboxes too.

## Cost

What a round leaves out is read again. The watches that share that reader still wait for all of the work.

## Test

`WatchScenarioTest.manyChangesUnderManyWatchesAreJudgedInTurns`.
