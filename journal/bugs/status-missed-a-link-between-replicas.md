# The status missed a broken link between replicas

**Found by** a model testing outages of sites, on real processes.

**What happened.** Two of three servers had not reached each other for 30 s, and `status --wait` said "Healthy". The third was stopped, and 43 of 50 searches failed.

**Cause.** The control range knew of a broken link only from the detours of writes and reports, and there were none.

**Fix.** The [report of a lagging voter](status-missed-a-replica-far-behind.md) also covers one that its leader has not heard for two seconds.

**Cost.** `status --wait` fails for as long as such a link is broken.

**Left.** A link between two followers shows only if one of them leads some range of the other.

**Test.** `HealthScenarioTest.twoReplicasCannotReachEachOther`.
