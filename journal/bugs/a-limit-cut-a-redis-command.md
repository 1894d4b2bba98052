# A grant's limit on writes cut a Redis command off in the middle

**Found by** a model testing grants.

**How it showed.** Under `--writes-per-s 100`, a `GEOADD` of 300 members ended as `outcome_unknown`. Each repeat spent the allowance on the same first members.

**Cause.** The limit judged each member by itself. `ZREM` did the same.

**Fix.** The first member's write has the limit judge them all, as one batch (`GuardedClient.forWrites`). The reads of `CH` still [meet the limit on time](limits-on-reads-cut-calls.md).

**Cost.** A command that fails early has paid for all its members.

**Test.** `GrantsTest.aRedisCommandThatBeginsWithinTheLimitIsServedWholeAndARefusalIsNoFailureOfTheCluster`.
