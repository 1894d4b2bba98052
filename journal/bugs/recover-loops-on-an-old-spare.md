# `recover` never ended if an empty server ran the last release

**Found by** a model testing the operator's tools.

**How it showed.** It said that it was fencing, 40 times a second, and named no server.

**Cause.** An empty server may stop before it answers a fence, so every failure of one was passed over. A server of 0.3.0 does not stop: it refuses the fence for a field that it lacks, each time.

**Fix.** A refusal ends the run with exit code 2, and names the server (`Session.offer`).

**Cost.** None. The other servers are fenced by then, and the next run goes on from there.

**Test.** `RecoveryFaultsScenarioTest.anEmptyServerThatRefusesTheFenceIsNamed`.
