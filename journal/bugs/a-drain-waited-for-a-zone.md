# A drain stood still while a zone was out

## Found by

A model testing the fixes of others.

## How it showed

With one of three zones out, nothing left a server that was being drained, though its own zone had a spare.

## Cause

The planner moved a range with a silent voter only to repair it. A silent zone is not repaired for half an hour.

## Fix

It also replaces a draining voter. The newcomer has caught up before it votes, so the group is no weaker afterwards. Moves for balance, and those that only remove a voter, still wait.

## Cost

While the two swap, which takes two commits, such a range needs both of them.

## Test

`ZoneOutageScenarioTest`.
