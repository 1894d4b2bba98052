# A revoked token outlived a restart without the control range

**Found by** a model testing clients and grants, on real processes.

**How it showed.** A gateway is paused during `revoke`. The control range then loses its majority, and the other servers restart. The gateway still served the token 90 s later.

**Cause.** Servers keep the grants only in memory. One that had none gave the same answer as one that had nothing newer.

**Fix.** Each server saves the revision of its copy. Whoever hears of a later revision without getting its table gives up its own.

Giving a copy up whenever servers have none would have ended open feeds at each restart of the cluster.

**Cost.** A checkpoint for each change of the grants. Such a gateway refuses all grants until the control range is back.

**Test.** `RevocationScenarioTest.serversThatHaveRestartedWithoutTheControlRangeStillEndAStaleCopy`.

**The fix brought a bug,** found by a model that read it. Once a copy was given up, open connections of valid grants were told that their token was revoked, which ends a Kafka task for good.
Their bearer is now `Principal.UNKNOWN`, which servers and gateways answer with `unavailable` until the grants are back. The same test shows it, with `AuthorizationTest.withoutTheGrantsEveryRequestIsUnavailable`.
