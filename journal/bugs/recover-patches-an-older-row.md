# `recover` applied a patch to an older row

## Found by

A model testing the operator's tools.

## How it showed

Two disks of three were lost, and the third had a bad block with an item's second put, `owner=bob`. Its log had a later patch, `paid=true where owner=bob`. After `recover` the item had
`owner=alice` and `paid=true`, a state that it never had, under the patch's version. It was on no list.

## Cause

A patch changes whatever older row it finds. On sound ground that is the right one. In a rebuild, a row of an older run or of a lending copy may stand in for the lost one. The result then had the home's version,
so the comparison saw no harm.

The twin needs no bad block: a home repeats a patch that it has as pending, on ground that was revived from a copy which lacks the write before it. The tester showed that on real processes too.

## Fix

From cluster version 2 a patch names its **base**, the version that it changes. The rebuild leaves out a patch that finds an older row, and the comparison does not leave such a patch to its home.
The item keeps a state that it did have, and is listed as set back. A patch without a base, as at cluster version 1, is applied at the keys of a bad block, and its item is listed, since its state may be a mixture. A home repeats such a patch only on ground that has not gone back.

The first fix had two faults, which a model trying to break it found within ten minutes. A moving patch that was left out also voided the delete after it, which went to the new key; and nothing listed the item if its home
was damaged too. At cluster version 1 it left out every patch at the keys of a bad block, though most rows there are right: 99 deletes and 100 moves were undone that 0.3.0 kept. Now a later put or delete also removes
the row that stayed behind, and an item in doubt gets a note of the version that it lacks (`StepReplay`).
The first build counted a condition's check as a write of the version that it checks. The test at cluster version 1 showed the twin by itself, as a home logs late that a change is done.

## Cost

Ten bytes in the step of a patch, and three in a home's batch. At cluster version 1, a recovery lists items that are right, and may set back a pending patch that it could have kept.

## Test

`PatchedLoanScenarioTest`, at both cluster versions, and `VerdictTest.aPendingPatchIsNotLeftToChangeAnOlderVersionThanItsBase`.
