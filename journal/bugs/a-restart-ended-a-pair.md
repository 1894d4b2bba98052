# A partner's restart ended its pair without proof

**Found by** scripting a gap in the argument of the [pair rule](../dead-peers.md).

**How it showed.** A and B serve a home as a recorded pair. A's disk is copied, a get shows an item deleted, and both lose power. B starts, is vouched for, and dies again. A returns on the copy beside the third replica,
is confirmed, and the item is back. It happened whichever of the two had led.

**Cause.** The report that ends a pair must have a count of the partner's syncs from after their last write. B's first report after its start ended the pair with a saved count, and a count is saved only by the next sync.
By argument, no acknowledged write could go this way: it takes two entries, and the second saves the proof of the first.

**First fix.** Recorders marked such a pair as unsettled until B had sighted A again. If A had led, only a recorder with the reports of both could set the mark. A review scripted that: one recorder has no link to A,
and the restarted B reaches only that one. The item was back again.

**Fix.** A restart now changes nothing. Until B has sighted A again, its reports end no pair with A, and each recorder also answers with what B had said before. So a recorder that knows too little keeps the pair in force, where the mark's
absence had ended it. This also keeps a higher count of A's syncs, which the restarted B's report used to replace.
We did not simply keep the pair in force, since B would then wait for a dead A at each of its later starts.

**Test.** `HiddenWritesScenarioTest.aShownDeleteStaysThoughThePartnerHasRunAgainMeanwhile`, which catches the mutations `unsettled-pair` and `unsettled-follower`.
