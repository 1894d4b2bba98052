# A pause of the control range's leader made old items late in a recovery

**Found by** a model that read [the fix of early expiry](a-rebuilt-home-expires-early.md). The simulator then showed it.

**How it showed.** An item was written, and 10 s later the control range's leader stood still for 40 s. After the loss of the item's home and `recover`, it expired 40 s late.

**Cause.** A server whose time leaps blames every deadline that it has seen since another server last told it the time. Nobody tells the leader, so it blamed all of its term.

**Fix.** The leader compares its copy with the readings of most servers. If they agree, it clears the deadlines that it had seen before the oldest of those readings. It cannot clear later ones, since it carries the readings forward by its own clock.

**Cost.** None. The writes of the few reports before a pause are still blamed.

**Test.** `HomeTimeScenarioTest.aPauseOfTheControlLeaderMakesNoEarlierItemLateInARecovery`, and the mutation `time-leader-checked`.
