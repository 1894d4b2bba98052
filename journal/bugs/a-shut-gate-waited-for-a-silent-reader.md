# A leader that could not pass its gate never handed over

**Found by** a scenario test, once streams had changed its timing.

**How it showed.** In a cluster of 24, a ground leader reached one follower and no other server. Writes to its range failed for as long as that lasted, though the follower reached everyone.

**Cause.** A leader whose pair report cannot be recorded hands the range to its partner. But no leader hands over while a reader is silent, since the successor would wait for that lease again. The silent reader is dropped after two seconds,
by an entry in the log. If a write was under way at the cut, that entry stood behind a write that the gate held, and each waited for the other. The old test wrote only 3 s after the cut.

**Fix.** A handover for the gate's sake does not wait for a reader that has been silent for 3.5 s.

**The first fix** did not wait at all. Two servers that were cut off together then handed over at once, and stopped answering searches, which they had done for some seconds. The second counted from when the gate shut, and began anew when the planner gave the lead back.

**Cost.** Writes wait about four seconds. Two that are both cut off stop answering searches after them, since a new leader cannot commit. The leader cannot tell the two cases apart, as its partner does not say whom it reaches.

**Still open.** If the planner moves that range meanwhile, its lead may go back and forth between the cut-off server and another, and writes fail. That showed for one of twelve seeds.

**Test.** `OutageScenarioTest.soTheyDoIfAWriteIsUnderWayWhenTheLeaderIsCutOff`.
