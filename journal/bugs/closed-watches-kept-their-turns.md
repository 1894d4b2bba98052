# Watches that had been closed kept their turns, until no new one began

## Found by

A model testing the clients and the command line.

## How it showed

9,000 callers opened watches at once, and each gave up after 3 s and tried again. 2,194 were served, and then none. After all had left, a lone watch waited 53 s.

## Cause

Watches start 1 ms apart. Each was given its time when it came, and nothing gave that back. So once over 1,000 tries came a second, every turn belonged to a caller that had gone.

## Fix

They wait in a line, which one that ends leaves at once. So the line is never longer than the open watches.

## Cost

None.

## Test

`WatchStartScenarioTest.watchesThatWereClosedBeforeTheirTurnDelayNoOther`.
