# A recovered standby took writes, which its mirror then deleted

## Found by

A model following up a lead from reading.

## How it showed

A standby of four servers lost the three disks of one home. After `recover`, half of 60 puts were acknowledged, and the mirror deleted them. The restore of one layer lost its fence likewise. The status no longer had a `mirror`.

## Cause

A recovery passed on only the fence of a home that had kept its majority, and to the ground only if some of that knew one. A home with a bad block kept nothing but its time. The status went by the control range alone, which a recovery founds empty.

## Fix

`MissedState` gives revived homes and all ground the highest open number of any range, unless any range has ended it. The ground is not told if a sound home is open, as after a claim that was killed: it would hide a layer that takes writes. A home with a bad block keeps its fence. Ranges report that they are a standby's.

## Cost

A cluster that goes back to before a promotion, or the end of a restore, is closed again.

## Test

`RecoveredGuardsScenarioTest`: `aStandbyTakesNoWriteInAHomeThatHadNoCopy` and `theRestoreOfOneLayerKeepsThatClosedAndNoOther`.
