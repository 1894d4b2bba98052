# The status missed a replica that was far behind

**Found by** a model testing outages of sites, on real processes.

**What happened.** One of three servers was paused while 60 MB were written. Seconds after it went on, `status --wait` said "Healthy". Another was stopped on that word, and 150 of 200 calls failed.

**Cause.** A server counted as catching up only after a start, and the status counted every voter on a server that was up.

**Fix.** A leader reports with each range whether some voter waits for a copy, and the status has that as a problem.

The first version passed the simulator, and failed on real processes after 22 s of waiting. By reading, a leader that is new, or has just sent a copy, takes its follower to be level until it hears otherwise. So a lag now ends only on the follower's own word.

**Later.** `/readyz` of the lagging server still passed, and so did the status while a follower caught up from its leader's log. A server now counts as catching up whenever one of its voters needs a copy, or has lacked complete
entries for 2 s. Both rest on a leader's word, so the last server of a range that has lost its majority stays ready. The cost is that a server which an overload puts 2 s behind is not ready.

**Test.** `HealthScenarioTest.aServerThatWasPausedStillWaitsForCopies`.
