# A write in doubt left later writes in doubt, long after they should have been refused

## Found by

A model testing the core under faults.

## How it showed

One client puts new items steadily while some ranges have no majority. Dozens of puts that begin 6 to 21 s into the outage take the whole timeout, and end `outcome_unknown`.

## Cause

A request timed out at the first deadline among its writes. A write in doubt is sent again until its deadline, so its last requests had milliseconds, and left the new writes that shared them in doubt too.

## Fix

A request has the same time whatever it holds. A write whose deadline passes in flight ends by itself, and the others wait for the reply.

## Cost

None that was measured.

## Test

`WriteInDoubtTest.itsDeadlineLeavesNoOtherWriteOfItsRequestInDoubt`.
