# One slow reader stalled other clients' writes

## Found by

A model testing searches.

## How it showed

A stream waited 20 s while 3,000 items kept moving on ground that it had read. When it went on, it chased 155,000 hops, writes took up to 4 s, and
hundreds were refused.

## Cause

Notes have no index, as those that matter were thought to be among the last few. For a chase that is 20 s behind they are among the last 100,000. A
fetch scanned them once for each of up to 1,000 places, under locks that the loop needs.

## Fix

A fetch looks for all its names in one pass over a range's notes (`LastNotes`), and goes straight to each item's last note, so there is one long pass
where there were 155,000. An index by name would have cost memory and time on every move.

## Cost

None beyond [that of the chase](search-chases-without-end.md). The slowest write in the finder's case now takes 0.2 s.

## Test

`FastMoverScenarioTest.aStreamThatWasLeftWaitingDoesNotRetraceEveryMove` bounds the fetches. Its first form bounded the time, and failed with the fix
too: the slow reader alone took longer than the bound. `GroundStateTest` checks the pass.
