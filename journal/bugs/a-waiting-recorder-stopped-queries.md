# A waiting recorder stopped the queries of other ranges

**Found by** a seed of the simulator, in which a range with two running replicas changed its leader every 2 s.

**Cause.** A leader that [cannot get its pair recorded](a-seen-write-vanishes.md) hands over if it hears too few recorders. A server that waits to be confirmed says in its batches that it does not serve, and those did not count as heard.
So the leader handed over, and no successor could commit the inherited write or answer a query.

**Fix.** Such a server counts as heard. The leader stays, and queries go on. Writes still wait for a quorum that can log.

**Test.** `FullRecorderScenarioTest.soTheyDoIfTheRecorderIsNotConfirmed`, which catches the mutation `waiting-recorder`.
