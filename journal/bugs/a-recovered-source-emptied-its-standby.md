# A mirror deleted from the standby what a recovery of the source had lost

**Found by** a model following other testers' leads.

**How it showed.** 13 s after `recover` of the source, the standby had no grants, and the mirror's log had no word of it. In the simulator, a write that the source had lost went from the standby too.

**Cause.** A recovery looked like any gap, and an empty table like a revocation. The manual said to stop the mirror first, but its next start did the same.

**Fix.** The standby keeps the source's epoch. Each page, table of grants and survey comes with its own, and a higher one ends the mirror before anything is applied. `--accept-recovery` names the one recovery to go past. The options are in [one rule](../absence-is-no-fact.md).

**Cost.** After a recovery of the source, the standby stands still until an operator decides. Below cluster version 6 the standby cannot keep the epoch, so [its cursor says it](a-restarted-mirror-copied-a-recoverys-loss.md).

**Test.** `MirrorScenarioTest.whatARecoveryOfTheSourceHasLostStaysOnTheStandbyUntilThatIsAccepted`.
