# One reboot lost the time of a whole stop

**Found by** a model testing durability, on real processes.

**What happened.** Of three servers, one was stopped, and another's machine was off for 40 s and returned first. Items went 57 s late, though two machines had run throughout.

**Cause.** With one clock rebooted and one silent, no majority proved any time. So the home went on from its last logged time, and set the one sound clock back to that.

**Fix.** A majority is needed only because some clock may have missed a write, and be ahead of the time from which that was counted. The log now says which clocks have been read in every round, and while a voter is silent, one of those is enough.
Another machine's wall clock checks its rate. Without that, 5% is taken off.

The first idea was to keep the sound clock until the silent voter answers. But the time can then advance only if writes in between count from the later clock, and if the voter has rebooted too, they are all late by the outage.

**Cost.** A write with a time to live waits for the clocks of all three servers, and not the first two. It does not wait for one whose last answer took 50 ms, nor for more than about 0.3 s when one falls silent. The fix needs `meander upgrade`.

**Left.** The time is still lost if the machine that ran on had missed the last round before the outage.

**Tests.** `ExpiryScenarioTest.aRebootBesideAStoppedServerLosesNoTime`, and `aClockThatMissedAWriteDoesNotTellTheTimeAlone` for the other direction.
