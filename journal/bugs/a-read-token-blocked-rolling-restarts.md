# A read token made `status` report a problem, and so blocked rolling restarts

**Found by** a model testing access control and signals.

**How it showed.** A client asked n1 once a second to pass a `locate` on to n2. `status` listed a broken link among its problems, and `status --wait` never passed. That is the gate
of a rolling restart, and so of replacing the token.

**Cause.** A client's request for a way round was taken as proof of a fault in the cluster. One honest client behind a firewall had the same effect.

**Fix.** A client's broken link is a notice, in the same words. The server that passes the calls on logs the client's address, which the remedy had promised and nothing gave.
A server that stalls is still a problem, since its own report proves that. `meander check` looks for a client's link among the notices.

**Cost.** The alert for a client's broken link is `MeanderHasNotices`, after a day, in place of `MeanderHasProblems`, after five minutes.

**Test.** `BrokenLinkScenarioTest.aClientThatCannotReachAHomesLeaderGoesThroughAFollower`.
