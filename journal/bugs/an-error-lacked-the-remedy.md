# A search's error did not say that a server waits for `vouch`

**Found by** `meander check` on real processes, in one run of two.

**Cause.** Once a range is known to be out, only a few reads go round all its replicas. The others give up after one. If that was the sound replica, the error said only that the range had no majority.

**Fix.** A client keeps the last refusal of each outage, and a read that has had none gives that one.

**Cost.** One text for each outage.

**Test.** `OldDiskScenarioTest.oneOfTwoThatStoppedTogetherWaitsForTheOtherOrForTheOperator` now asks 30 times. It asked once, and the first read always goes round.
