# Other systems' bugs, and where each is tested here

Before any code was written we collected 30 bugs and hazards from range-partitioned stores, and found five faults in
MicroRaft 0.9 by simulation. `crdb`, `tikv`, `fdb` and `etcd` name the GitHub issues of CockroachDB, TiKV, FoundationDB
and etcd. "Seeds" means the simulator's random runs; a rule in `code` after it is one that `sim/mutate` takes out.

## Silent partial results

| Bug | Here |
|---|---|
| crdb#64325: a read passes its checks, and the replica is then deleted | Cannot happen: ownership, lease and rows are read in one task of the thread that also deletes. A read that waited for a cold range starts again. Seeds pause servers inside tasks. |
| MongoDB's long reads on secondaries miss moved documents | No server keeps a cursor: each page is a new request for a span. `RebalancingScenarioTest.aSlowStreamOutlivesTheSplitAndTheRemovalOfItsReplicas` |
| tikv/client-java#624, tikv/client-rust#455: a resumed scan skips regions; an error becomes an empty result | A query ends only when answered spans tile it. The same scenario; `RandomSearchTest`; seeds with pages of one row. |
| MongoDB SERVER-21227: a document updated in mid-scan is missed | `RebalancingScenarioTest.itemsThatBounceBetweenServersAreInEveryAnswerExactlyOnce`; `MovingItemsTest`; seeds: `notes`, `chase`, `note-window` |
| Tinder: two quick moves land out of order and strand a record | `GroundStateTest.aLateArrivalIsStoppedByTheNoteAndThenByTheFloor`; seeds deliver steps up to 20 s late and look for stray copies: `floor` |
| tikv/pd#1377: a merged-away region's late report overwrites the map | `ClusterMapTest.eachKeyKeepsItsNewestDescriptorWhateverTheOrderAndSoDoesAFollower` |
| fdb#12006: a swallowed routing error leaves a cache stale, and a move hangs | Every seed ends by demanding that moves finish and that its old clients are served. `RoutingTest.theMapFollowsARangeWhoseOldServersAreAllGone` |

## Split, move, merge

| Bug | Here |
|---|---|
| crdb#2944: the right half's snapshot arrives before the split | An overlapping snapshot is refused. Seeds must count `snapshots_overlapping`. |
| crdb#7600, crdb#16749, tikv#8084, tikv#17535: a split overwrites the right half's term and vote | Cannot happen: no message creates a replica, so there is no earlier vote. Only a split or a whole snapshot does, and the two exclude each other by overlap. |
| crdb#20939: a crash in mid-split leaves a replica without Raft state | Both halves go into one checkpoint, and the new one is silent until that is durable. Seeds cut power at split entries. |
| crdb#1865, crdb#2798, crdb#21146: late messages revive a removed replica | A removed replica leaves a durable mark, and one that is added again has a new id. Seeds deliver messages 20 s late, also across restarts, and end by counting replicas. |
| crdb#64060, crdb#31875, crdb#107520: bursts of splits cause needless snapshots | `RebalancingScenarioTest.aBurstOfSplitsNeedsNoSnapshot`. **We had it.** |
| crdb#8639: the log is truncated behind a snapshot in flight | `RebalancingScenarioTest.oneSnapshotMovesABusyRangeOverASlowLink` |
| CockroachDB's notes on merges: a merge and a new split look like no change; the right side is cleaned up too early | Merges name generations, not bounds, and a frozen replica stays until its left neighbour is past the merge. Seeds must count `merges_abandoned` and `snapshots_over_merge`: `freeze-wait` |
| fdb#8058, fdb#11933: a server offers a shard it never fetched; an old attempt writes into the retry | A copy is gathered under its own transfer id and installed in one checkpoint; until then no replica exists. Seeds ambush snapshots and compare replicas. |
| etcd#11284, etcd-io/raft#469: a node two changes behind wins with a disjoint majority | Members take effect on append. `MembershipTest.aReplicaThatAppliesNothingStillUsesTheNewestMembers`, `noChangeBeforeAnEntryOfTheTermCommits` |

## Stale reads and lost availability

| Bug | Here |
|---|---|
| tikv#1682, tikv#3045: a parent that is slow to split answers for the child's keys | The child's leader assumes that every reader holds a lease, and completes no write until each has applied it or run out. Seeds: `inherited-grants` |
| tikv#3116, tikv#8034, crdb#50265: a frozen range goes on serving | `RebalancingScenarioTest.aFrozenRangeThatMissesItsMergeDoesNotAnswer`: `freeze-reads`, `freeze-writes`. **We had the same for writes.** |
| tikv#15035, tikv#9728: a restarted follower votes at once, and two leases overlap | Leases do not rest on votes being withheld: a new leader waits them out. `ElectionTest.aRestartedFollowerKeepsItsPromise`; seeds: `lease`, `inherited-grants` |
| tikv/raft-rs#234: a late order to campaign | `ElectionTest.aLateOrderToCampaignIsIgnoredOnceTheTransferIsGivenUp`, `aLeaderDeposedByALateOrderConfirmsNothing` |
| crdb#81561, crdb#81764: a lease goes to a replica that needs a snapshot | Each replica asks for its own lease, and one that lags gets none. `ElectionTest.aTransferWaitsForItsTargetToCatchUp`; seeds must count `readers_dropped`. |
| etcd#20418, etcd#21399: a reused read-index id confirms a deposed leader | `ElectionTest.oldRepliesDoNotConfirmANewRound`. A lease's ticket holds its own time of asking, salted for each start. Seeds mix pauses with late and repeated messages. |
| tikv#16429, tikv#10017: a sleeping follower never campaigns | An idle group only ticks less often, and only while every peer is heard from. `FaultScenarioTest.anIdleRangeOutlivesItsLeaderWithoutFailingAQuery` |
| crdb#10023, crdb#10703: a retry applies twice, or a success is reported as a failure | `RebalancingScenarioTest.aRetryAfterItsHomeHasSplitAndMovedDoesNotApplyAgain`; `HomeStateTest`; seeds: `receipts` |

## Disks

| Bug | Here |
|---|---|
| etcd 3.5.0 saves its applied index ahead of the data | Both are in one checkpoint. `KillTest.rowsRecordsAndLogAgreeAfterEveryKill`; seeds compare replicas at equal index. |
| etcd-io/raft `rawnode.go`: an old completion vouches for an overwritten entry | `ReplicationTest.anOldSyncDoesNotVouchForAnEntryThatWasOverwrittenAndRestored` |
| etcd#20269: a wiped member returns under its old id | `FaultScenarioTest.aWipedServerCannotHelpToLoseAWrite` |
| crdb#25173, tikv#14368: a rolled-back disk | `FaultScenarioTest.anOldDiskCannotHelpToLoseAWrite`; seeds: `old-disk`. The limit is in docs/guarantees.md. |
| etcd#5230, and Jepsen's analysis of NATS 2.12.1: a torn or damaged log | `LogReaderTest.everyWayOfTearingTheLastGroupCutsThatGroupAlone`, `aFlipOfAnySyncedBitIsDamageEvenInTheLastGroup`; `DamageTest.noFlipCutOrLossOfAnyFileGoesUnnoticed` |
| A retry after a failed fsync proves nothing | `DamageTest.aFailedSyncStopsTheDiskAndIsNoDamage`; `FaultScenarioTest.nothingIsAcknowledgedOnTheStrengthOfAFailedSync` |

## MicroRaft 0.9

These came from our own runs, and have no public issue.

| Fault | Test |
|---|---|
| A node that had appended its own removal still counted its own vote | `MembershipTest.aReplicaThatAppendedItsOwnRemovalDoesNotCountItsOwnVote` |
| Four voters committed with two acknowledgements | `MembershipTest.fourVotersNeedThree` |
| A rejected pre-vote's higher term was ignored | `ElectionTest.aRejectedPreVoteTeachesItsHigherTerm` |
| Writes stayed refused after a transfer's target was removed | `MembershipTest.writesResumeWhenATransferTargetHasBeenRemoved` |
| The check for a live quorum counted learners | `MembershipTest.learnersMakeNoQuorum` |
