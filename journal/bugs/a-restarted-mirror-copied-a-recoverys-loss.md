# Before the standby's `upgrade`, a mirror that was started again copied a recovery's loss

**Found by** a model testing the fixes of the mirror.

**How it showed.** With a standby of 0.7.0, the mirror stopped at a recovery of its source, as it should. Started again, as any service manager would, it deleted the standby's only copy of 100 items.

**Cause.** A standby keeps the source's epoch only from cluster version 6 on. A mirror that found none took the present one for accepted. The same held for an upgraded standby whose last mirror was of 0.7.0.

**Fix.** The saved cursor has an epoch too, and counts where no other is saved. A cursor that a recovery has ended is no longer cleared before that is accepted.

**Cost.** A cursor has only the epoch of the ground. So if a recovery has once revived only homes or the control range, each mirror asks for `--accept-recovery` until one has run on the upgraded standby, though the recovery may be older than the standby. To date the recovery by the source's clock was rejected, since a run takes its epoch when it begins, and the mirror may save after that.

**Test.** `MirrorScenarioTest.whatARecoveryOfTheSourceHasLostStaysOnTheStandbyUntilThatIsAccepted`, with a standby that is not upgraded.
