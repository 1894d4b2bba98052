# Beyond memory, a page read everything before its cursor

## Found by

A model testing searches.

## How it showed

With `memory.mb=4`, a page of 20 after 68,813 items took 94 requests and 5 s, and failed once that outlasted the notes. In memory it took one.

## Cause

Only blocks in memory were skipped by the cursor. Absent keys were wanted if they met the whole disc up to the last item.

## Fix

Absent keys that the circle through the cursor surrounds count as answered, and are left out of what is read.

## Cost

One more test of each piece of absent ground, for a page with a cursor.

## Test

`ColdGroundScenarioTest.aDeepPageDoesNotReadWhatWasOnEarlierOnes`: 70 reads of blocks, and 690 before.
