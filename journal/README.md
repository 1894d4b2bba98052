# The journal

One entry for each design decision or investigation: the problem, what was tried, and what failed. Figures are as each entry
recorded them, often from single runs on a shared machine. [Performance](../docs/performance.md) has the current ones, and [earlier figures](earlier-figures.md) those of older builds.

[Bugs](bugs/README.md) has one entry for each bug found since 0.3.0.

## Moves, consensus and leases

| Entry | Verdict |
|---|---|
| [Moving an item](move-protocol.md) | A home orders each item's changes; a move arrives, then departs leaving a note for queries to chase. A model of 7.2 million states gave no wrong answer. |
| [Consensus](consensus.md) | Our own Raft, without I/O: JRaft and Ratis spend five to seven threads on a group, and MicroRaft diverged in 67 of 3,000 fault runs. |
| [Any replica answers](any-replica-reads.md) | Every replica gets a lease, and writes wait for all holders. With staggered placement, a modelled 1 km search touches 1.30 servers, not 3.08. [Pledges](pledges.md) replaced the renewals of steady ranges. |
| [Pledges](pledges.md) | One epoch for each pair of servers renews all their leases: an idle server takes 1.55% of a core, not 5.5%. [Failing servers](failing-servers.md) shortened its 2 s lease. |
| [Stopped clocks](stopped-clocks.md) | A lease must also hold by the caller's clock. Hidden pauses gave a stale answer in 4 of 6 tries, and now in none. The case of both machines stopping was [fixed later](bugs/two-stopped-clocks-stale-answer.md). |
| [Taking `server/range` apart](range-package.md) | Moves and merges became functions of the descriptor. The largest cycle fell from 24 classes to 6, for about 1,060 more lines. |
| [Deleting the callers' clocks](deleting-callers-clocks.md) | Witnesses cover what the caller's clock did, but for one case, which is now part of their rule. It replaces [stopped clocks](stopped-clocks.md). |

## The index and searches

| Entry | Verdict |
|---|---|
| [Coverings](covering.md) | A 4 by 4 grid on each cube face takes 0.4 µs, where S2's coverer takes 11 to 29. |
| [Scan blocks](scan-blocks.md) | Blocks of up to 64 rows under a tree of boxes. The Vector API gained nothing on whole searches. [Columns](columns.md) replaced the block's layout. |
| [Columns](columns.md) | A block is columns in one reused array: 10,000 results without values take the index 77 µs, not 295. [Packs](packs.md) replaced its headers and ids. |
| [Packs](packs.md) | Blocks store rows as replies carry them: 20.6 bytes an item, not 39.9, and about half the server CPU for 10,000 results. Long random ids gain far less. [One row format](row-format.md) replaced them. |
| [One row format](row-format.md) | The stored row is the same bytes in logs, blocks and replies, for 15 bytes more a copy. Nothing that is stored changed. |
| [Flat blocks](flat-blocks.md) | Rounded positions, vectors and rows ready for the wire take a quarter off a search. Appending rows lost to keeping them in order. What is left is waiting for memory. |
| [Starting with cold code](cold-code.md) | The two compilers had equal shares, so servers ran in the interpreter. A cache from a rehearsal, G1, and a lower priority for the optimizing compiler fail a third fewer calls. |
| [What the cache cost](what-the-cache-cost.md) | Its profiles cost warm servers 6% of their CPU, and writes up to a fifth of their time. Two flags take back most of the CPU. The rest of a threefold regression followed the disk. |
| [Starting full servers under load](starting-under-load.md) | Loading servers were handed leads, leases and searches that they could not serve. They now get none, and clients know what they have loaded. |
| [Cold and late clients](cold-clients.md) | A client dropped its whole backlog for one late read, and took its own lateness for its servers'. On half a core it failed 9,275 calls, and now fails none. It also warms up while it is idle. |
| [Huge pages under ZGC](huge-pages.md) | A server asked for them itself, and saved 3% to 8% of its CPU. That went [with ZGC](cold-code.md). |
| [Loading](loading.md) | Without an object for each row, a start takes a seventh less. Storing blocks as memory has them would save about a fifth of one, and was not built. |
| [Applying a round at once](applying-rounds.md) | One batch for a round spares the loop 3% to 7%. Overlapping the cache misses of different ranges gained nothing. |
| [Fields, pages and polygons](fields.md) | The scan filters, with a summary in each node: 2.5 to 6.1 times less CPU than PostGIS, against an aim of 10. Sketches then saved a fifth to a quarter. Polygons stop at 2,000 vertices. |
| [Query threads](query-threads.md) | Threads with a lock for each range, not shards: three servers carry 180,000 operations a second, up from 45,000; 380,000 was missed. One wrong answer found and fixed. |
| [Unhindered searches](unhindered-searches.md) | A merge joins the two indexes in memory, and searches go on through it: failed queries fell from 23,862 to 0. |
| [Streaming](streaming.md) | Pages of 256 KiB, and a first reply needs only the incomplete notes (none at all was shown wrong). [Chosen ids](chosen-ids.md) replaced its 77-bit table of names. |
| [Ids chosen to collide](chosen-ids.md) | A crafted pair of ids could silently drop an item. Names now get a keyed 128-bit SipHash, at 131 ns a name in a large answer, not 93, and a page may end inside a key. |
| [Exact numbers and conditions](conditions.md) | Fields hold 64-bit whole numbers, and an unquoted value is read as each field's own type. |
| [The nearest N by selection](nearest-selection.md) | Rows are gathered by an estimate and then selected: 122 µs for the nearest 1,000, not 213. The usual search gained an eighth, not the prototype's half. |
| [What a search costs](search-cost.md) | Writing rows only once would save 0.1 µs and a flat layout 4%, so neither was built. |
| [Filters](filters.md) | Conditions with OR, IN and NOT, in CQL2. |
| [Counts by cell](counts-by-cell.md) | Exact sums over moving items, by undoing the history. |
| [Stored shapes](shapes.md) | A piece in each range, put before the item, whose old row says what to remove. A lookup takes a third of PostGIS's CPU; the aim of a fifth was missed. |
| [Lookups by field](lookups.md) | Entries are hidden rows of the ground, written only when the ground says that a value differs, so none need sweeping. A lookup takes a seventieth of the CPU of a search of the world, and four times PostgreSQL's. |
| [The best by a field, and routes](order-and-routes.md) | One branch and bound for both, whose replies tile the area. The servers take a twentieth of PostGIS's CPU or less. |

## Writes

| Entry | Verdict |
|---|---|
| [Notes and rounds](notes-and-rounds.md) | Notes became packed pages with no index, and rounds were spaced: 109 µs an operation, not 117, with slower writes. [One wait](write-cost.md) removed the spacing. |
| [Packets](packets.md) | Followers commit by their own sync, and a home feeds one lazily: 6.9 batches a write on a slow network, not 17.8, in the simulator. [One wait](write-cost.md) removed its pace. |
| [Cost and tail of a write](write-path.md) | The profile is flat; the tail came from untouched heap, merges and deletions of runs, and needless splits. [The pulse](pulse.md) replaced its pace and spacing of syncs. |
| [The pulse](pulse.md) | All leaders propose together every 2 ms: a move costs an eighth less, but the p99 of 15 ms was missed. [One wait](write-cost.md) made it the only timer, and revisits its period. |
| [One wait for a batch](write-cost.md) | The pulse alone replaces four timers: a simulated median of 13.7 ms, not 25.6. Half the CPU at thin load, and 25 µs a move, were missed. |
| [Anchors](anchors.md) | **Built, not shipped.** One commit for a short move halves the median write, but saves 9% of the mix's CPU against an aim of 50%, and breaks drops, exports and cold ground. |
| [Patches, expiry and drops](patches.md) | The home logs a patch and the ground fills in the rest: 6,000 `GEOADD`s a second on one member, not 7. Homes log expiries as deletes. Dropping that way took 155 s for 10 million items, and [drops by range](drops.md) replaced it. |
| [Dropping a layer](drops.md) | Each home logs a cut, and the ground erases by range: a drop takes 6.6 s, not 155, with query p99 at 9.7 ms against 6.5 in calm. |
| [Timeouts and stamps](timeouts-and-stamps.md) | Timeouts follow the cluster's lease, versions may lead the clock by 0.8 s at most, and pending values are no longer written at every checkpoint. |
| [A drop has one cut](one-cut.md) | A drop closes its layer while it runs, so it is one fact that `recover` can apply at any time. Writes of the layer wait. |
| [Expiry that is never early](expiry.md) | Each home logs a clock for each voter's uptime, and an item goes when a majority have passed its deadline. It replaces the handling of leaps, and is no shorter. |
| [A write's waits](write-waits.md) | The ground skips its pulse on large servers, and saved writes are answered early. Committing by two given disks was built and lost. The loop's profile is flat, and every target was missed. |
| [The change feed](change-feed.md) | A cursor is one time of the causal clock, and the history is a capped file on each server that no split or move copies. |
| [A lone write](lone-write.md) | It is near its floor of two syncs and eight hops. ZGC costs a serial pipeline about 5%, and syncing before sending slows writes under load. |
| [Applying beside the loop](background-apply.md) | Busy writes take under half as long, for 12% more CPU. |
| [Carrying appends](carrying-appends.md) | Flat messages take 8% off the loops, and the pulse goes where entries are quick. Fewer visits to a replica showed no sure gain, so counters for each peer were not built then. |
| [Streams](streams.md) | Records and counts stand for Raft's messages. They take a fifth off a write at half load, which then takes 5 to 8 ms and not 3. |
| [A write's timeline](a-writes-timeline.md) | A thin write waits for four syncs, and a busy one for passes. The pulse goes, and leaders sync first only on quick disks: 7.5 ms become 5. Pinned loops, short slices and direct writes gained nothing. |
| [Flat records](flat-records.md) | A write keeps its bytes from the home's log to the block. That saves 1 µs a server; a cache and an index of notes cost more. |
| [Bundles of steps](bundles-of-steps.md) | One message a round for each link, prefetching in waves, and checks of fields that are not logged: adds run twice as fast. Flat frames from the client would save under 3%. |
| [Homes on a sixth of the servers](homes-on-few-servers.md) | 13% less CPU for a thin write, and six times the stall from one death. Not kept. |
| [Backlogs](backlogs.md) | Costs that grew when a server was behind. No gain in goodput was shown. |
| [Thin load](thin-load.md) | Sockets, wake-ups, syncs and the data itself put the roofline at 340 µs an operation, above the aim of 300. Naps of the loop save a seventh, and double a write's wait. |
| [CPU at half load](mid-load-cpu.md) | Smaller batches of reads, helpers and the collector add half to 0.4.0's CPU. Every option only traded that for latency. |
| [Adding to a field](adds.md) | A retried add is told its own sum. |

## Overload and failing servers

| Entry | Verdict |
|---|---|
| [A window in front of every attempt](client-windows.md) | Windows that follow the server's own wait replace six budgets. Simulated goodput at three times capacity went from none to all. On real cores, writes then crowd out queries. |
| [Why calls went on failing after a pause](back-within-seconds.md) | Servers held their own pause against each other, and clients' shedding kept itself going. No compiler flag shortens a restart, and JDK 25's cache keeps no profiles under ZGC. |
| [Slow ground](slow-ground.md) | A slow range costs only its own writers: without a majority it is sent 79 requests, not 1,117. [Admission](admission.md) replaced its rules for refusing. |
| [Write windows](write-windows.md) | A window for each link, and resends earned by saves: refusals fell tenfold on real processes, but no more was saved. [One retry budget](hedging-on-silence.md#one-retry-budget-one-failure-detector) replaced the rule for resends. |
| [The gate](gate.md) | Peers first, and one fair queue for clients' requests, which are refused unparsed. Limits for a grant share one balance. |
| [Admission](admission.md) | One rule replaces three: each finished write earns target / wait. Simulated p99 at three times capacity is 1.2 s, not 2.3. Credits from the receiver were built, and did worse. |
| [One window for writes](one-window-for-writes.md) | Writes wait unlogged, so a server can refuse them once it knows an overload from a stall. It replaces that rule. An overloaded server no longer takes itself for a straggler. |
| [What the windows leave](what-the-windows-leave.md) | Each older budget and pace was switched off, and most are still needed. A shorter wait for reads lost. A gateway narrows large reads beside another grant. |
| [A client under overload](client-overload.md) | Start a bounded number of reads a pass: 57,400 done a second, not 34,900. [One retry budget](hedging-on-silence.md#one-retry-budget-one-failure-detector) replaced its separate ones, and [read overload](read-overload.md) lowered the bound. |
| [Reads at three times capacity](read-overload.md) | A thread keeps at most 1,024 reads at the servers, which refuse after 50 ms. Eight runs of nine keep 90% of capacity; cold clients can still refuse calls. |
| [The tail through a failure](tail-through-failures.md) | The causes were a hedge delay stuck at 250 ms and the burst of held writes. Frozen p99 fell from 16-27 ms to 11-18, and still often missed three times calm. |
| [Failing servers](failing-servers.md) | A server starved of processor time steps aside, and three idle-machine runs refused no write. A lease of 1,350 ms cuts the wait for a dead server from 2.25 s to 1.5. |
| [Broken links](broken-links.md) | Calls go round through a third server: violations on six real servers fell from 714 to 0. |
| [Queries through restarts](restarts.md) | Calls wait in the client, and servers load different thirds first. A start-up cache for servers gained nothing. |

## Client, gateway and network

| Entry | Verdict |
|---|---|
| [Routing and hedging](routing-and-hedging.md) | Steer reads from slow servers, and hedge: p99 beside a frozen one was 3 to 20 ms, and 161 without hedges. [Hedging on silence](hedging-on-silence.md) replaced the trigger. |
| [Hedging on silence](hedging-on-silence.md) | Hedge when a server is silent, not when a read is slow: a 1 km search touches 1.00 servers, not 1.09. One retry budget replaces the others. |
| [Client threads](client-threads.md) | A call goes to the first thread that keeps up: 40 to 48 µs an operation once warm, where seven clients took 90. One or two cores cost 4 to 8% more. |
| [The network](network.md) | One write to each link in each pass: 32 requests that share a link cost about 1 µs each, and a lone one 14. No codec of our own. |
| [The gateway](gateway.md) | A client on each thread, and our own writer of items (22 µs against 44). On an idle machine, 100 results by HTTP cost 12% to 17% less CPU than in Redis. |
| [The write fence](write-fence.md) | The home refuses a write that has waited in a gateway, if another connection has written the item since. It replaces the guesses of the next entry. |
| [Request keys](request-keys.md) | Receipts are appended to segments among a home's rows, and only the leader has an index. |
| [Clients for Python and TypeScript](http-clients.md) | Written by hand over HTTP, since their value is in doubt, failover and resuming. They cost about what the bare HTTP library does. |
| [Paused gateways](paused-gateways.md) | Replaced. The gateway refuses what waited, and servers refuse what comes late: 0 of 4,800 later writes undone, from 49 of 320. |
| [Rights for each layer](grants.md) | Servers enforce grants, at 20 to 120 ns a call. Large counts take turns, so a small search beside eight takes 0.8 ms, not 6 to 9. |
| [A client beside any libraries](shaded-client.md) | The archive alone has it shaded, under its plain name. A Spring Boot application tests it. |
| [Generated clients](generated-clients.md) | Why a field has no type in `openapi.json`: three schemas against four generated clients. |
| [Flat frames](flat-frames.md) | The usual search has a short path at both ends. Query threads save 9 µs an operation, and the client nothing, since half of its time is the kernel. A Redis pipeline that alternates is ten times as fast. |
| [Gathering reads into batches](gathering-reads.md) | It saves two fifths of the reads' CPU at a middling load, doubles their latency, and adds little capacity. Reverted. The bound is memory and TCP, not system calls. |
| [Every kind of search through every door](every-door.md) | Polygons were the worst gap, and cost half as much now. A gateway gives grants turns. Why Valkey hung. |
| [The read path against its model](read-path.md) | On the same cores the model's query threads take as long as ours, and 10 µs of the gap outside the kernel are real. BBR's pacing cost an eighth. Fetching ahead lost again. What is still slower than in 0.6.0, and what stands between us and the targets. |
| [A client's packets among 400 servers](packets-among-many-servers.md) | One thread and a liking for links that owe an acknowledgement: 2.5 to 2.9 packets a search, not 3.4 to 3.6. Fewer would need a third trip for every search. |
| [A query's latency](read-latency.md) | Reads spread over a client's threads and replies leave early: the median falls fourfold, for more CPU while cores are idle. |
| [Many reads](many-reads.md) | Batches of reads, and pages of a layer. |
| [Watches and fences](watches.md) | Events come from the history, with no table of members. |
| [The Kafka source](kafka.md) | Its offsets are the feed's cursors. |

## Storage and memory

| Entry | Verdict |
|---|---|
| [Storage](storage.md) | Packed runs cost 0.95 µs a row, and RocksDB 3.46; the log checks each sector. [A manifest](damage.md#rocksdb-goes) replaced the rest of RocksDB, and [sweeps](sweeps.md) the whole merge. |
| [Checkpoints](checkpoints.md) | One atomic cut through the server retires the whole log, and makes splits, merges and snapshots atomic. Snapshots have since [left memory](export.md#copies-of-ranges). |
| [Sweeps](sweeps.md) | The whole merge runs in slices: the slowest checkpoint takes 29 ms, not 2,800, for 56% more bytes written a move. |
| [Home rows](home-rows.md) | A home's row takes 38 bytes, not 52. With columns, a copy takes 83 bytes beyond its id and value, not 154. |
| [A hard limit on memory](memory-budget.md) | Room is reserved before each load, so a search no longer kills servers with small heaps. Loading whole ranges is safe and slow: a median of 545 ms. [Cold ground](cold-ground.md) replaced that. |
| [Cold ground](cold-ground.md) | Ranges are cached in pages, still on the heap. A cold search takes about 6 reads and 1.1 to 1.5 ms of CPU, against some 50 µs in memory. |
| [All that a replica holds](uncounted-memory.md) | Pieces and receipts count in a range's size, and may stay on the disk. Shapes beyond memory are put at 2,300 to 3,200 a second, where 0.7.0 fell to 200 and ended. |
| [Homes larger than memory](cold-homes.md) | Homes are cached by the row: a cold move's median is 8.3 ms against 5.0 at 2,000 a second, but 60 against 5.3 at 10,000. |
| [The garbage collector](collector.md) | ZGC ends the pauses of a full server: 1.6 ms at most, not 20. G1 has [since returned](cold-code.md), for its quicker start. Shenandoah was given up, since it corrupted the heap. |
| [Who can read the files](file-modes.md) | Folders and files are made for their owner alone, whatever the umask, and a server closes an older folder as it starts. |
| [Fifteen million copies in 8 GB](full-size-memory.md) | UUIDs take 16 bytes, ranges get all that the heap can spare, and memory is freed in slices. |
| [A cold start](cold-start.md) | Clients took a loading range for an outage. They now wait, and one full server restarts with no failed call. Loading is no faster, and pages as a stopgap lost again. |

## Damage and recovery

| Entry | Verdict |
|---|---|
| [Old disks and empty folders](old-disks.md) | Two losses reproduced and fixed: a beat logged each second decides who may vouch, and a replaced disk may come back. A copy from within about 2 s of a cut could still pass, which was [narrowed later](bugs/a-cut-off-witness-vouches.md). |
| [Damage](damage.md) | A bad block costs a replica its rows, not a server its disk: it keeps voting, and takes a snapshot. A manifest replaces RocksDB. |
| [Recovery](recovery.md) | A coordinator that keeps nothing founds new ranges from the best copies. Snapshots of different moments lost movers, 988 of a million items in one run, until [their rows were kept](bugs/snapshots-lose-movers.md). |
| [Starting without a dead peer](dead-peers.md) | Two servers may not go on alone until the cluster has recorded that, so the cluster can confirm a disk whose peers cannot. |
| [The fault model](fault-model.md) | For each case outside the promises, the two histories that no server can tell apart, and the attempts to refute that. |
| [A plan, and unsure rows](recovery-plan-and-unsure-rows.md) | The only consent to a loss is a plan's code, and doubtful rows go to a file. |
| [Recovery trusts only what is committed](recovery-trusts-only-what-is-committed.md) | A lagging or deposed copy of a home changes the ground only with proof that its write was committed, and not overtaken. |
| [A recovery costs what was lost](recovery-costs-what-was-lost.md) | Servers filter the rows, and one home is held at a time. |
| [A barrier for disk snapshots](snapshot-barrier.md) | Writes pause while the snapshots are taken. Any other set of restored disks is a salvage. |

## Import, export and backup

| Entry | Verdict |
|---|---|
| [Importing a file](import.md) | Order without a map of ids, a layout from 30,000 sampled rows, and TSV quotes judged cell by cell. [Import speed](import-speed.md) supersedes its rates. |
| [Import speed](import-speed.md) | New items bypass the index: nine servers went from 247,000 items a second to 488,000. A million a second into three was missed by a factor of four. |
| [Backup](backup.md) | Parts are slices of the homes' keys. Two threads are the default, as eight took query p99 from 2.7 ms to 17.2. [Export](export.md) supersedes its reading and its speeds. |
| [The archive](archive.md) | Servers hold the feed's history for named readers, and each record has its leader's wall time. One process reads 450,000 changes a second. Restores give new versions. |
| [A standby cluster](standby.md) | Rows get versions of their own, and keep the source's as an attribute, so no rule of the homes changed. After a gap it copies over the old items. The mirror belongs beside the standby. |
| [Authority is tested in the log](authority-in-the-log.md) | Every entry of a mirror, a restore or a recovery carries its number, and applying it compares that. |
| [Absence is no fact](absence-is-no-fact.md) | A copy deletes only on proof, and does not take what its source has lost for something that was removed. |
| [Export](export.md) | Read the ground in order up to a version, then ask the homes for the rest: 1.5 to 1.7 million items a second in a backup, up from 1.0. The aim of 2 million is missed. |
| [Extracts](extracts.md) | A part of the items is an export that walks less ground, not a search. Columns are found in a temporary file, and Parquet is read through the JSON importer. |
| [What an import refuses](import-refusals.md) | It lists what is harmless in place of what is bad, and each refusal names its option. The importer grew. |
| [Bulk inserts](bulk-inserts.md) | An import's rows stay packed through the log, and are paced by the loop's lateness. Staged runs were weighed, not built. A million a second was missed. A server that its host pauses no longer holds back a whole import. |
| [An import at full size](import-at-scale.md) | The layout's sample was too small, and one write in doubt unpacked all of a loader's rows. |

## Placement, surges and scale

| Entry | Verdict |
|---|---|
| [Placement](placement.md) | Staggered territories, kept by one score. In the model of 30 cities on 400 servers, a 1 km search touches at worst 1.56 servers, against 2.00 contiguous and 36.3 scattered. |
| [Machines and cores](machines.md) | Shares follow cores, and replicas avoid sharing a machine: the busiest core carries 1.25 times the mean, not 2.99, in the model. Not run on mixed real machines. |
| [The stadium](stadium.md) | A surge is the work that a range's size does not explain. Spreading failed on decoding notes: filtering them first cut 202,013 failed queries to 1,058. Continued in the next entry. |
| [A surge on saturated servers](saturated-surge.md) | Earlier splits, shared leads and calls in bursts: 400 modelled servers took 32,000 writes a second in one cell with no failure. Searches that need every piece cannot be spread. |
| [A crowd on few servers](crowds.md) | Spreading a surge made the packets that made it spread. A crowd now stays put until a server is short of room, and its writes are gathered: a search asks 4 to 6 servers, not 21. It supersedes much of the two entries above, and still fails writes among 102 simulated servers. |
| [A crowd that stays whole](crowds-that-stay.md) | Spreading the stadium made no write quicker, and splitting it made them slower. Putting both off on larger machines halved the median, but two runs of three then had a far worse tail. Reverted. A second try showed that larger pieces cause that tail. |
| [The control range](control-range.md) | Only the roster and the expected import are replicated. Each server pulls the map from three peers, and planning runs beside the loop. |
| [A slow control leader](slow-control.md) | Raft's messages queued behind reports. With both paced by size, 1,000 simulated servers keep one leader, where one fell every 7 s. That this caused the real failure is unproved. |
| [A thousand simulated servers](simulated-scale.md) | The control leader stays under half a core, mostly by measuring better, with a quarter of the messages. A layout by tree takes 37 s, not 70; [slow control](slow-control.md) has later times. |
| [On separate machines](scale.md) | 400 servers held 380,000 operations a second for five minutes with no failure, at a query p99 of 26 ms. The layout at 1,000 failed. |
| [Repair and room](repair-and-room.md) | A disk has four states. One that is short of room takes no replica, and one that stays full hands its own over. |
| [A map of 37,000 ranges](large-map.md) | The map keeps counts and is shared between threads. A first query waits only for its own routes. |
| [Costs that grew with the cluster](growth-costs.md) | Report replies replace probes, and 400 simulated servers lose a zone with no failed call. It lists what still grows. |
| [Crowds at scale](crowds-at-scale.md) | A crowd among 400 simulated servers, and on small machines. |
| [A crowd on two cores](crowds-on-two-cores.md) | Tiny pieces of a crowd were spread for nothing. Leaving them put takes a modelled crowd from 21 servers to 12. |
| [Many late servers](stragglers.md) | Up to 300 of 400 servers had stepped aside at once. Now one server of a range may, and none while a quarter of its peers are late. |
| [Settling after an overload](settling.md) | Pair reports went to all servers after one late second. With that mended, gossip is the largest cost. |
| [The peak in the simulator](peak-in-the-simulator.md) | A zone's cut failed calls where a starved server became its ranges' only follower and witness. A late server now gets fewer packets. Outlines in gossip saved no time. |
| [Short-handed ranges](short-handed-ranges.md) | With a zone away, four rules ended calls that two live replicas would soon have served. Such calls now use their timeout. Sending a starved server less gained nothing that seeds could show. |
| [Late calls](late-calls.md) | Three scans are gone, which halves a client's own work for a late search. Over real sockets that saves an eighth of its CPU. |
| [The brief at its full size](full-size-run.md) | 400 servers with 2 billion items collapsed from a cold start, and then carried the peak when warm. Rebuilt, and with a tenth of the data, they start cold and carry 3.4 times as much. The load machines gave first, as they did among 1,005 servers. On the same 96 servers the new code fails far fewer calls than 0.6.0. |
| [Where the time goes](where-the-time-goes.md) | On 24 full servers of 0.6.0, a search spends 2% of its time in the server, a write waits for its ground's slowest replica, a restart computes, and an import waits. |
| [The release runs](release-runs.md) | In turns with 0.6.0, busy servers and overloads gain. Thin servers, the stadium and a returning zone do not. |

## Running a cluster

| Entry | Verdict |
|---|---|
| [Starting processes](launching.md) | `--init` founds only when every other listed server says that it has no cluster. A wait for health accepts only fresh reports; [upgrades](upgrades.md#what-the-first-roll-showed) adds catching up. |
| [Mixing releases](upgrades.md) | Every message, log batch and checkpoint carries the cluster version, at 3 bytes a message, and the operator raises it. No roll gave a wrong answer. |
| [Signals](signals.md) | Readiness needs a peer's answer, unknown figures are left out and not shown as zero, and timing a query costs about 70 ns. |
| [What an operator sees](operators-view.md) | Reports carry a tally of calls, so the map names a frozen server in 1 to 2 s. A request id costs a gateway's call about 0.2 µs, and `status` gives memory and disk by layer. |

## Checking and measuring

| Entry | Verdict |
|---|---|
| [The simulator](simulator.md) | Reads are judged item by item. It found a lost write at seed 3,032; of 100,160 later seeds six failed, none with a wrong answer or a loss. |
| [Checking the fixes of 0.6.0](checking-the-fixes.md) | What new testers found in 0.5.0 and in its fixes, and the leads that are left. |
| [Testing the rebuild of 0.7.0](testing-the-rebuild.md) | Upgrades, request keys, the new index, streams, shapes, the archive, lookups and the standby held on real processes. A late drop lost a put, edges of 180 degrees were misread, a half-restored layer passed for whole, and Parquet's second geometry passed for its first; all are mended. |
| [The last check of 0.7.0](checking-0.7.0.md) | Each promise and how it was checked, the roll from 0.6.0, and a verdict on each changed test and guarantee. A recovery could halt a frozen range, which is mended. |
| [Where the manual contradicted itself](contradictions-in-the-manual.md) | Most of the 32 places were mistakes of one page. Three stronger statements could not be kept. |
| [Checking from outside](outside-check.md) | `meander check` judges a record of real processes under faults. Its finds include a get past its timeout and old values after `recover`; disks restored from copies about 1 s apart gave wrong answers, [as they still can at cluster version 1](bugs/close-copies-pass-as-healthy.md). |
| [What a reading found](review.md) | Faults that the seeds missed, since fixed: any disk error emptied a server, a restarted follower could read stale, and requests lacked bounds. |
| [Other systems' bugs](known-bugs.md) | 30 known bugs and hazards, and five faults of MicroRaft, each with its test or the reason that it cannot happen. We had two of them. |
| [Checked load](checked-load.md) | The bench computes its data, logs its writes and judges afterwards: 429 ns to draw an operation among 200 million items. |
| [The baseline](baseline.md) | The first commit to do the whole job: query p99 of 3.2 ms at 5,000 operations a second. It can lose a write, and is kept only for comparison. |
| [Tuning](tuning.md) | Less inlining (109 µs an operation, not 122), reads from any replica, and G1. [Collector](collector.md) revisits G1; [pledges](pledges.md), then [failing servers](failing-servers.md), replaced its 1,200 ms lease. |
| [The time that CI takes](ci-time.md) | One build, the simulator's tests in one parallel JVM, and cores of their own for timed tests. |
