# A recovery began the cluster's time anew

**Found by** a model testing the operator's tools, on real processes.

**What happened.** All machines had once been off for 40 s, so the cluster time lagged the wall clocks by that. Later three of four disks were lost, and the survivor stood still for 5 s as `recover` founded the control range.
Every item then showed 40 s too little time, and those whose home had no copy went that much early.

**Cause.** The control range's leader waits 3 s for all servers' copies of the time. The empty servers had none, so it took the cluster for new and began from the wall clocks. They then outvoted the survivor.

**Fix.** `recover` gives the time to every server that lacks one, as it takes that server into the cluster. It is the median of the survivors' copies, or what a set-aside folder had reached. So no control range is founded among servers without a time.
A longer wait was rejected: any pause can outlast it, and if every disk is set aside there is nobody to wait for.

**Cost.** None. The time is sent only if no server still runs 0.5.0.

**Test.** `ExpiryScenarioTest.soDoesOneWhoseSurvivorIsLateToReport`.
