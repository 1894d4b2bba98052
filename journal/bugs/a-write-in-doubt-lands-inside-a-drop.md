# A put in doubt outlived its client's drop by landing in the middle of it

## Found by

A model testing the core, on real servers.

## How it showed

Two replicas of one ground range were paused for 2.7 s. A put queued at its home behind another client's, and ended `outcome_unknown`. Its client then dropped the layer, with success, and the put's item was there for good, 3 times of 3.

## Cause

[The earlier fix](a-write-in-doubt-outlives-a-drop.md) relied on a drop making older stamps stale. But that rule was written to protect receipts, so it held only once the home had cleared them. Between the cut and the clear
the old write was taken, with a version above the cut. The stall that held up the write also held up the drop, so the two met. The earlier tests had let the write go only after the drop had ended.

## Fix

The rule holds from the cut on. That changes what a logged entry does, so it applies only to cuts that no server of 0.3.0 can have in its log: the tracked and the backdated.

Open before `meander upgrade`, where replicas of both releases must decide alike.

## Cost

Another client's write that is over 2 s older than a drop can end `outcome_unknown` a little earlier than before.

## Test

`HomeDropTest.aWriteFromBeforeTheDropIsStaleFromTheCutOn`, whose three cases failed before, and the expected failure beside it.
