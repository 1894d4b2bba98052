# A restore said "complete" after a drop had deleted items that expire

**Found by** the model that fixed [its twin](restore-complete-with-items-missing.md), and recorded this as left over.

**How it showed.** A restore stopped half way, a layer whose items all have a time to live was dropped, and the restore was run again. It exited 0 with half of that layer.

**Cause.** A restore kept other clients' writes out, but not their drops. Its last check can count only the items that never expire.

**Fix.** A home that a restore has closed begins no drop of another layer. The restore also waits for a drop that had begun before.

Two ways to notice the drop instead were rejected. Holding expiry back until the restore ends would make the count exact, but would show overdue items when the cluster opens. A mark in each home's state would only have told the operator to start again.

**Cost.** To give a restore up, its own layer must be dropped first, as the manual had advised. A server of 0.5.0 still takes the drop during a roll.

**Test.** In `RestoreScenarioTest`: `noOtherLayerCanBeDropped` and `aRestoreLoadsNothingWhileAnEarlierDropIsUnderWay`.
