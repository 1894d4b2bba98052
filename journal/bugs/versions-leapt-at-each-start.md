# Versions leapt by decades at each start of a server

## Found by

A model testing the fix of [`expire` on a promoted cluster](expire-skipped-a-promoted-clusters-items.md). No release has it.

## How it showed

An ordinary cluster was founded while the wall clock was 27 years behind. With the clock put right, three restarts left its versions 30, 60 and 90 years ahead.

## Cause

A server that starts keeps its version clock's lead, which it measured against the cluster time. That starts from the wall clocks once, and stays as wrong as they were. The lead was added to the wall clock, and so measured larger at the next start.

## Fix

It is measured against the later of the cluster time and the wall clock. So a start takes the clock at most five years past where it was, unless the wall clock itself is further on, and a second start adds nothing.

## Cost

A promoted cluster whose machines are off for over five years loses its lead.

## Test

`PromotionScenarioTest#aClusterThatWasFoundedWithClocksYearsBehindGainsNoLead`.
