# A disk that had long been replaced was missed after a loss of power

**Found by** seed 20270118903 on a7183b2d.

**How it showed.** Six servers lost power, and one stayed dead. Another waited for `vouch`.

**Cause.** A starting server counts every server whose state has changed since its disk stopped, since that may have recorded a pair meanwhile. The dead server's zone-mate had an earlier, replaced disk. That was struck off a second before
the outage, which is less than the seed's `checkpoint.ms`. So two servers seemed to be away.

**Fix.** A disk that was already listed as replaced, and is now gone, does not count while the disk that has its name is still active. It could have recorded a pair only by taking that name back.
An earlier attempt lacked that condition, and so would have overlooked a disk that came back, served and was drained.

**Cost.** None.

**Tests.** `OutageScenarioTest.aDiskThatIsStruckOffJustBeforeALossOfPowerIsNotMissed`, whose three seeds failed before, and `AnswersTest.aDiskThatWasReplacedBeforeTheStopCountsOnlyIfItMayHaveComeBack`.
It has not been run on real processes.
