# `recover` brought back items that a sound copy had as deleted

## Found by

A model testing the operator's tools.

## How it showed

One disk was lost. The second had one more entry than the third, and a flipped bit in the small run that held 15 deletes. After `recover`, 9 to 12 of those items were back, on no list.

## Cause

Without its block of deletes, the best copy showed the items' rows from an older run. Other copies could only add items to it. The homes would have removed them, but the same block had rows of the home,
so that started empty. [The damaged home was asked](a-loan-undoes-deletes.md) only about lent items, and the sound one not at all.

## Fix

The best copy's own items at the block's keys are now put to the same question as lent ones, and there are more witnesses: every copy of a home that starts empty, and a sound copy of the ground.
Ground denies an item that it lacks and would refuse as late, by a note or by its floor. That it merely lacks the item proves nothing, since it may lag.

A copy of the ground with a bad block anywhere is no witness, as a patch in its log may have failed to arrive. Nor is one from before another recovery.
A model reading this fix saw two ways for it to delete live items: a witness that decays after the survey, and one whose floor an uncommitted drop has raised. Only the stored floor counts now, and none if the rebuild meets a bad block. A test shows the first.

## Cost

Each stretch of a bad block costs up to two more rebuilds. A recovery with a damaged home needs 0.4.0 on the servers of its copies.

## Test

`SoundCopyScenarioTest.aDeletedRowThatShowsThroughTheBlockStaysDeleted`, with each kind of witness alone. All four cases fail without the fix.
