# Through a gateway, one grant of many layers takes all room for request keys (open)

**Found by** a model testing grants.

**How it shows.** A grant for 100 layers sends keyed puts to all of them over HTTP, until they are refused. Another grant's first keyed puts are then `overloaded`, for up to ten minutes.

**Cause.** The last eighth of the room is for callers that have used little. A server knows a grant's layers only from its link, and a gateway's link is a node's. So each layer counts by itself.

**The idea.** A gateway would name the grant in each write, since one request mixes callers. That has not been tried.

A change of leader once took the same eighth, since the new leader's index was sized by the receipts' bytes. It is now sized by their number, and that case holds.

**Test.** `GrantShareScenarioTest.soItDoesThroughAGateway` is expected to fail. `aChangeOfLeaderLeavesThatRoom` passes.
