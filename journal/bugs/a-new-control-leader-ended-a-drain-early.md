# A new control leader ended a drain early

**Found by** a model that read the fix of drains.

**How it showed.** In the simulator, a draining server and the one that still needs its history both stop, and the control range changes its leader. The drain was reported as done.

**Cause.** A drain waited for silent servers only if the draining one had reported that it has history. A new leader had no such report.

**Fix.** A server that it has not heard counts as having history.

**Cost.** The drain of a dead server may wait for the repair of another, though no feed is in use.

**Test.** `FeedScenarioTest.alsoUnderAControlLeaderThatHasHeardNeitherEnd`.
