/**
 * Faults against real processes, and a verdict for each promise.
 *
 * <h2>Promises that other tests check</h2>
 *
 * <ul>
 *   <li><b>Power loss, clock drift and jumps, overlapping faults; boxes under faults:</b> {@code SimulationTest}.
 *   <li><b>A failed sync acknowledges nothing; a full disk refuses writes and recovers:</b> {@code FaultScenarioTest},
 *       {@code DamageTest}, {@code FullDiskTest} (as root).
 *   <li><b>Damage is noticed; other disk failures halt the server and keep its files:</b> {@code DamageTest},
 *       {@code LogReaderTest}, {@code ServerCommandTest}.
 *   <li><b>A bad block costs only its ranges' copies, and a torn log no disk:</b> {@code BadBlockTest},
 *       {@code DamageScenarioTest}, {@code ElectionTest}.
 *   <li><b>The files survive a loss of power at any step, also of a migration:</b> {@code PowerLossTest},
 *       {@code storage/mutate-syncs}.
 *   <li><b>When a disk is confirmed, a machine restored with its memory, and the limit:</b>
 *       {@code OldDiskScenarioTest}, {@code OldDiskLimitsScenarioTest}, {@code OutageScenarioTest},
 *       {@code HiddenWritesScenarioTest}, {@code RollbackDetectorTest}, {@code EmptyFolderScenarioTest}.
 *   <li><b>{@code recover} from set-aside folders, damaged copies or none, when interrupted, and with servers that were
 *       only cut off:</b> {@code RecoveryScenarioTest}, {@code RecoveryUnderLoadTest}, {@code RecoverCommandTest}.
 *   <li><b>The pause of a client's machine, or of a gateway's together with a server's:</b>
 *       {@code SuspendScenarioTest}.
 *   <li><b>{@code memory.mb} is a hard limit:</b> {@code MemoryScenarioTest}.
 *   <li><b>Timeouts follow {@code lease.ms}:</b> {@code LongLeaseScenarioTest}.
 *   <li><b>Query threads see whole ranges through splits and merges:</b> {@code QueryThreadsStressTest}.
 *   <li><b>Answers are exact while other threads read, change and evict pages:</b> {@code ColdGroundStressTest}.
 *   <li><b>No reboot or pause makes expiry early; time passes while only the processes are down; a renewal at the last
 *       moment holds:</b> {@code ExpiryScenarioTest}, {@code HomeTimeScenarioTest}.
 *   <li><b>Bad fields, conditions and polygons are refused with their cause; the Redis commands keep fields:</b>
 *       {@code FieldsOverHttpTest}, {@code FieldsTest}, {@code PolygonTest}.
 *   <li><b>Ordinary files import rightly, and HTTP follows its standards:</b> {@code OrdinaryFilesTest},
 *       {@code HttpStandardsTest}.
 *   <li><b>A folder in use, of another cluster or of another format is refused:</b> {@code FileDiskTest},
 *       {@code MembershipScenarioTest}.
 *   <li><b>Folders of format version 1 open, the release's among them:</b> {@code FormatOneTest}.
 *   <li><b>An idle range's leases end with what they rest on; a restart gives no stale read:</b>
 *       {@code LeaseScenarioTest}, {@code RestartedReaderTest}.
 *   <li><b>A late server keeps its ranges; a dead one, or one whose disk hangs, loses them within seconds:</b>
 *       {@code LivenessScenarioTest}.
 *   <li><b>When a server dies, writes go on within 1.5 s, and queries throughout:</b> {@code LivenessScenarioTest}.
 *   <li><b>A starved server gives up its leads and leases, and no write is refused:</b> {@code GoodputScenarioTest}.
 *   <li><b>When many servers are starved at once, few of them do so:</b> {@code SharedOverloadScenarioTest}.
 *   <li><b>Releases mix, and an old one is refused after {@code upgrade}:</b> {@code UpgradeScenarioTest},
 *       {@code SimulationTest}, {@code CompatibilityTest}.
 *   <li><b>A drop that fails is finished by the servers:</b> {@code DropScenarioTest}, {@code HomeDropTest}.
 *   <li><b>From 128 servers the control range has five replicas, and outlives two:</b> {@code SlowControlScenarioTest},
 *       {@code PlannerTest}.
 *   <li><b>A leader's old disk is found out even if it lacks only the last committed entry:</b> {@code RecentDiskTest}.
 *   <li><b>Idle ranges send nothing, and idle links between servers close:</b> {@code LivenessScenarioTest},
 *       {@code IdleLinkTest}.
 *   <li><b>A slow or lost ground range costs only its own writers:</b> {@code IsolationScenarioTest}, the homes'
 *       {@code WindowTest}.
 *   <li><b>A broken link causes no election, and a write waits under 2.5 s for a way round:</b>
 *       {@code BrokenLinkScenarioTest}, {@code SimulationTest}.
 *   <li><b>A query goes to another replica if one is dead, silent or slow; a stale map is corrected:</b>
 *       {@code RoutingTest}.
 *   <li><b>Reports, orders and reads go round a broken link:</b> {@code OutOfReachScenarioTest}.
 *   <li><b>A merge that a broken link or a slow disk hinders does not keep a range frozen:</b>
 *       {@code HinderedMergeScenarioTest}.
 *   <li><b>A server refuses a standing queue of queries but bears a burst; pages get a fifth of the time for reads:</b>
 *       {@code ReadQueueTest}.
 *   <li><b>Peers and pings pass any backlog; a flood costs other grants and links nothing; late requests are refused
 *       unparsed:</b> {@code EntranceTest}.
 *   <li><b>A grant's limits hold over all servers and gateways:</b> {@code GrantLedgerTest}, {@code GrantsTest}.
 *   <li><b>A saturated loop gives reads three quarters of its time, and its ranges' work a quarter:</b>
 *       {@code ReadQueueTest}, {@code ReplicaSchedulerTest}.
 *   <li><b>Three times the capacity in writes keeps the goodput, with every answer checked:</b>
 *       {@code GoodputScenarioTest}, the homes' {@code WindowTest}.
 *   <li><b>Swamped ground keeps its leader and its pace, and resends stay few:</b> {@code StormScenarioTest},
 *       {@code LinkWindowTest}, {@code OverloadTest}.
 *   <li><b>An overloaded client keeps its pace, refuses the excess and retries little; its timeout counts from the
 *       call:</b> {@code OverloadTest}, {@code WindowTest}.
 *   <li><b>Many clients keep their goodput in an overload, and are back soon after it or a pause:</b>
 *       {@code OverloadScenarioTest}, {@code BacklogTest}.
 *   <li><b>A layer's count follows every kind of write, through splits, moves and a crash:</b> {@code LayerCountTest}.
 *   <li><b>A layout outlives its leader, and ends when its items have come or none do:</b> {@code LayoutScenarioTest},
 *       {@code BulkImportTest}.
 *   <li><b>No search waits for a split, a move or a merge in memory:</b> {@code UnhinderedSearchTest}.
 *   <li><b>A crowd splits on servers that it keeps busy, only its own searches are refused, and it settles on a costly
 *       network:</b> {@code SlowServerScenarioTest}, {@code SurgeScenarioTest}.
 *   <li><b>Lasting traffic is gathered on fewer servers; a large cluster's control servers hold nothing else:</b>
 *       {@code PlannerTest}, {@code TrafficHistoryTest}.
 *   <li><b>A control leader that cannot keep up with its reports stays in office:</b> {@code SlowControlScenarioTest}.
 *   <li><b>Distance, the rim, poles, the antimeridian and ties, also where a limit cuts through one:</b>
 *       {@code GeoTest}, {@code AreaTest}, {@code SearcherTest}, {@code HttpApiTest}.
 *   <li><b>Values of 1 MiB, and refusals past each limit on a request:</b> {@code LargeValueScenarioTest},
 *       {@code InputTest}, {@code BadRequestTest}, {@code HttpInputTest}.
 *   <li><b>A client's writes keep their order; retries, hedges and failover:</b> {@code WriteTest},
 *       {@code RoutingTest}.
 *   <li><b>A stream that fails or outlasts the notes does not look whole; only its first reply may exceed a page:</b>
 *       {@code StreamTest}, {@code StreamingTest}.
 *   <li><b>No choice of ids hides an item or fails a search or an export:</b> {@code ChosenIdsScenarioTest},
 *       {@code StreamTest}, {@code SipHashTest}.
 *   <li><b>Callers that do not read, and followers that cannot apply, cost bounded memory:</b>
 *       {@code NettyRuntimeTest}, {@code StreamingTest}, {@code SlowCallersTest}, {@code LargeValueScenarioTest}.
 *   <li><b>Redis replies are Redis's, and its clients work:</b> {@code RedisComparisonTest}, {@code RedisClientsTest}.
 *   <li><b>TLS, tokens, loopback by default, and other sites' pages:</b> {@code SecurityTest}, {@code SafetyTest},
 *       {@code MembershipScenarioTest}.
 *   <li><b>An export restores every byte, and is safe in a spreadsheet:</b> {@code RoundTripTest},
 *       {@code CommandsTest}, {@code ClusterLifeTest}.
 *   <li><b>One replica a zone, balance, repair, and a surge that spreads and merges back:</b> {@code PlannerTest},
 *       {@code MembershipScenarioTest}, {@code StadiumScenarioTest}.
 * </ul>
 */
package dev.meander.check;
