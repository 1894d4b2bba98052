# Gateways failed `/readyz` while they served, if the control range was silent

**Found by** a model testing access control and signals.

**How it showed.** Two of the control range's three servers were paused, and four others ran. The gateway answered searches, but failed 8 of 17 probes of `/readyz`, and half of its scrapes said that no server answers.

**Cause.** Both signals waited 3 s for a status. A server tried the control range for up to 4.5 s before it answered from its own map, and each such answer moved the client on to the next server, silent or not.

**Fix.** `/readyz` and `reachable` rest on a ping, which tries ever more servers until one answers. A server answers a status from its own map after 2.25 s, and the client's map feed
looks for a live server as soon as it has moved on.

A range that did not serve a client was also always said to need a majority. The client now says so only if most of the replicas do not answer it.

A status could [still meet silent servers twice](status-met-silent-servers-twice.md) and run out of time.

**Cost.** A status that meets two slow tries comes from the map alone, where a third might have reached the control range.

**Test.** `PingTest`, `OutOfReachScenarioTest.aStatusComesWithinAScrapesWaitThoughMostOfTheControlRangeIsSilent`.
