# A server that was cut from the control range's leader alone counted as down

**Found by** a model reading the code; a model testing the operator's tools showed it on real processes.

**How it showed.** One link among six servers was broken. `status` called that server down and the cluster not serving in 29 of 30 looks, while no search failed. Its sound replicas were replaced, from 10 to 4.

**Cause.** Reports went only straight to the leader, and orders only straight back.

**Fix.** A server's calls to that leader take the `Detour` that its homes have, through any third server (`ControlLink`). The search begins after one interval between reports without an
answer, and the calls that wait are sent again at once, so the server never counts as down. A report names its relay, and orders come back through that. `status` names the link.

A relay passes on a control request only from a link with a server's credentials, since the leader sees only the relay's. Having the follower forward the request, as it does for clients, would also have
worked through servers of 0.3.0. But it cannot carry orders, and a forwarded request could then go in circles.

The first version sought the way through two of the control range's followers, twice a second. With 255 servers and a slow control range, their pings kept the followers from electing a new leader
(`SlowControlScenarioTest`). The second tried one server at random, at growing intervals, and gave a leader that was slow longer. A model testing that found a server
down for up to 7 s when two whole zones were cut from each other. Now a small cluster tries all its servers at once, a large one still one each, and a third zone comes first.

The first test of orders drained a server whose only possible successor was the very server that it was cut from. That move is abandoned and tried again for as long as the link is broken: copies of ranges take no detour.

**Cost.** While the control range's leader is silent, each server sends a ping (several in a small cluster), after 0.5 s and then ever more rarely. The relay must run 0.4.0, and for orders the leader too.

**Test.** `OutOfReachScenarioTest.aServerThatIsCutFromTheControlLeaderAloneIsNotDown`, `norIsAZoneThatIsCutFromTheControlLeadersZone`, `ordersReachARangesLeaderThatIsCutFromTheControlLeader`, `RelayTest.onlyAServersControlRequestIsPassedOn`.
