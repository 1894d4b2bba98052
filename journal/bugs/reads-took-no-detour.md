# Without follower reads, one broken link from a client failed a range's searches

**Found by** a model reading the code; a model checking clients' records showed it on real processes.

**How it showed.** With `reads.followers=0` and the client cut from the ground's leader, 4 of 4 searches failed as `unavailable`, while writes to the same ground were saved. Gets and exports failed too.

**Cause.** A relay passed on writes, but no query, fetch or scan, and the client looked for no detour to the ground.

**Fix.** When no reader of a range can be asked, the client seeks a way to one through the range's other replicas, so a query stays local. The relay passes on only the request, without the client's clock.
The leader therefore answers under a lease that it asked for after the request came, and other servers time an answer of several replies, as for a client on the server's own machine.

The far server cannot see that a client has stopped reading, so the relay drops that client's pages and says `overloaded`. A server refuses a relayed read with a field that it does not know.

`PingTest.aMajorityIsBlamedOnlyIfOneIsMissing` then failed. It had passed by the order in which two replicas were asked: a read that gave up in an outage counted one that it had not asked as answering, even
with its link closed. The message now goes by closed links too, and the test kills either replica.

**Cost.** Such a read takes two more round trips between servers, passes through both servers' loops and cannot be cancelled. The first waits about 0.7 s. The client and the relay must run 0.4.0.

**Test.** `OutOfReachScenarioTest.withoutFollowerReadsEveryReadGoesRoundABrokenLinkToTheLeader`, `RelayTest.rowsAreNotKeptForAClientThatDoesNotRead`.
