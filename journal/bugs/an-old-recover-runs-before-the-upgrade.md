# Servers obeyed the `recover` of 0.5.0 until the upgrade

**Found by** a model reading the code.

**How it showed.** The command decides what a recovery deletes. That of 0.5.0 lacks [the rules for uncommitted entries](../recovery-trusts-only-what-is-committed.md), and servers of 0.6.0 took its orders.

**Cause.** A command was only held to the cluster version.

**Fix.** A request for a plan, and a fence, need version 4 on their link. Nothing is changed without a fence. `snapshot` and `vouch` of 0.5.0 still work.

**Cost.** During a roll, `recover` must be of the new release.

**Test.** `RequestChecksTest.theLastReleaseTakesSnapshotsBeforeTheUpgradeButRecoversNothing`.
