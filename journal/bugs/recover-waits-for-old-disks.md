# A later `recover` waits 42 s for disks that an earlier one gave up

**Found by** a model testing the operator's tools, on real servers.

**How it showed.** In a cluster of five, a second recovery gave up two disks, and waited 44.5 s after its fence. Without the first recovery it waited 6.3 s. Recoveries of six snapshots took 64 to 122 s. No data was lost.

**Cause.** `Recovery.outwaitCutOff` counts every silent disk that was given up, whichever run did that, since that run may have been interrupted before its own wait. With three, it waits for as long as a whole range could go on.
It also counts disks that their servers have set aside, and waits again in each round of the fence and each rerun.

**Fix.** This is open: it was found too late, and no change was tried. Left to try: leave out the disks of a run that is known to have finished its wait.

**Cost.** None.

**Test.** The expected failure `SecondRecoveryScenarioTest`, where the waits are 6 s and 44 s.
