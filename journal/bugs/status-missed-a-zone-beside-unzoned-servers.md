# The status missed a zone beside servers without one

**Found by** a model testing outages of sites, on real processes.

**What happened.** Three servers had no zone, and three were in zone b. `status --wait` said "Healthy". Without zone b, 37 of 40 calls failed.

**Cause.** Placement and the status take a server without a zone for a zone of its own. The quorum takes them all for one, so it saw two zones, and half of the servers gone.

**Fix.** The status asks the quorum's own rule whether the cluster would survive each zone. Changing that rule was rejected: during a roll, servers would disagree on what a quorum is.

**Cost.** Such a cluster is not healthy until its servers are given three zones.

**Test.** `HealthScenarioTest.halfOfTheServersShareAZoneAndTheRestHaveNone`.
