# A gateway that was cut off gave its status to a revoked token

**Found by** a model testing grants across cut links, on real processes. It was seen once.

**How it showed.** A gateway was cut off with a minority of five servers. It answered `/v1/status` with 200 for a token, 64 s after `revoke` had returned. No search or put succeeded with that token.

**Cause.** The bound of a minute rests on cut-off servers ceasing to serve their ranges. But a server that cannot reach the control range makes a status of its own map, which needs no range. It gave that to a grant's own client too.

**Fix.** A gateway or server gives a grant only the control range's status. The servers' quorum would not do as the rule, since clusters of up to four have none.

**Cost.** While the control range is down, a grant's status is `unavailable`. The operator's tokens still get one.

**Left.** Such a server still gives a client its map of ranges and servers, as they were when it was cut off. Grants need that to go on without the control range.

**Test.** `GrantsTest.aGatewayWithAMinorityGivesItsStatusToNoGrant`, and `RevocationScenarioTest.aServerThatIsCutOffGivesItsStatusToNoGrant`.
