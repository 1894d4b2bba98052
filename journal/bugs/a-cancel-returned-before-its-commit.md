# `cancelDrain` returned before the cancel was committed

## Found by

A model testing the core, whose server stayed drained after a cancel.

## How it showed

The Java call returned, and the cancel was lost with the leader. In the simulator a cancel that came right after its drain even said `done`, and the drain then took effect.

## Cause

The leader answered as it proposed, and judged by the committed state alone. Only the command line repeated the request until it was done.

## Fix

A drain or a cancel is answered once the wanted state is committed and no other change of that server is on its way.

## Cost

Either takes one commit longer.

## Test

`DrainScenarioTest`.
