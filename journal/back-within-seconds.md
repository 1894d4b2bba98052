# Why calls went on failing after a pause

## The problem

With [clients' windows](client-windows.md) and [the gate](gate.md), 24 real servers kept their goodput in an overload. But calls still failed for 13 to 18 s after a pause of all for 8 s, and for up to 21 s after an overload.
The simulator showed 1 s. Nobody had looked at why those calls failed.

So the load was patched to count every failure by its message and by the second in which its call was due. Beside that went each second's processor time by thread, and the servers' counters.
The servers had about half a core each, like the 24: first nine on five cores, and later six on three, since the load of the nine needed more than its three cores. The machine was shared and busy, and **each figure in the next two sections is one run**.

## The causes

They are in the order in which they showed, each once the one before was gone.

| What the calls said | Cause | Now |
|---|---|---|
| "Has no majority", and no write was saved for 3 s | A server may lead only while a quorum has heard it within 6 s. So every leader woke up and stepped down, and three servers won 140 elections. Each also took the 8 s for time in which its ranges had found no leader. | A server that wakes asks for that right before it ticks or takes a batch (`Fences`). The time without a leader is counted in ticks. |
| "Most of its replicas answer, but none has served this call", at once | The client had given those ranges up during the pause, and its verdict outlived the servers' return | A majority that is back in reach gets the time for an election (`Outages`) |
| "Behind with its writes", for 4 s | A queue that holds a write of over 4 s is stuck, and takes none. The writes that the pause had caught were 8 s old. | A server's own stall explains any wait, and counts as a failure whose backlog is to be served |
| Nothing, but three servers dropped 80 to 120 readers | Their leases had run out while the leader could hear nobody | A reader's patience runs from the end of the leader's stall |
| "Given more writes than they can save", 2 to 4% of all calls, for as long as we watched | See below | |

**The last one was a state that kept itself going,** at half of what the same servers carried a minute later. It followed a pause, a restart and a zone's return alike, and we take it for the 21 s after an overload too. It had three parts.

1. A loop with a sixth of a core runs in passes of 50 to 150 ms. A write that misses one reports that as its wait, and windows aim at 15 ms. So they closed, to under one write for each server, though a write took hundreds of milliseconds anyway and a small request costs nearly as much as a large one.
2. The gate began writes for 2 ms in each pass, however long the pass was.
3. The backlog then passed for an overload. A client that sheds lets windows close further, and it went on shedding until no call at all had waited for 2 s.

Now a write's wait counts against a quarter of its own time, unless the client sheds. A slow pass may begin writes for a twentieth of its length. And shedding goes on only while over a tenth of the calls need it.
The three were not measured apart on real processes.

| Failed calls in the 15 to 20 s after a pause of 8 s; the last second with over 1% | Servers | First pause | Second pause |
|---|---|---|---|
| With the first two rows mended | 9, at 14,000 a second | 18,370; 19 s or more | 10,036; 4 s, and again from 13 s |
| With all | 6, at 7,500 | 3,346; 2 s | 1,947; 1 s |
| With all, and the two changes below | 6, at 7,500 | 2,815; 1 s | |

What still fails is the calls of the first third of a second, before any server has answered a ping. A zone's death and return, at 11,000 a second among the nine, failed 5,560 calls before the last three rows were mended and 53 after.
Among the six it failed 5, all as the zone died.

### What went wrong on the way

- **We expected the compilers.** A pause takes paths that compiled code has left out, and the quick compiler does take three times its usual share for a second or two. But no failure traced to it.
- **The longer target for writes must end when the client sheds.** Without that exception, the simulator's five times capacity gave 2,804 searches and 2,986 writes a second, with a search p99 of 120 ms. With it, 3,981 and 737, and 94 ms.
- **A target of 10 ms for all windows** gave a p99 of 68 ms there, but only 502 writes, which is under their share.
- **Standing for election again at once** would have been a smaller change than not stepping down. It was not built, since each new term is gossip to every server and client.

## The backlog of an outage

A read that has waited 15 ms lets newer ones pass. But behind seconds of backlog every new read waits 15 ms, and then joined the end of the line: after a pause, the median query took 2.7 s. Now, while any read has waited 2 s, the newest go first, and one turn in four goes to the oldest.

| A simulated pause of 3 s | Median search in the next second, ms | p99 in the third, ms |
|---|---|---|
| Oldest first | 1,079 | 373 |
| Newest first within each range's line | 851 | Not read |
| **And the lines with the newest reads first** | 695 | 91 |

The same for writes changed nothing there (214 and 215 ms), since they no longer wait in the client. It was taken out.

A backlog at servers that say they are loading or cold is also no longer taken for an overload. Those calls wait out their timeouts.

## On an idle machine, 24 servers still miss

[The performance page](../docs/performance.md#overload-pauses-and-restarts) has the table. Three servers of one core failed calls for 1 s after a pause, and for 1 s after four times their capacity. **The 24 of half a core missed every target.**

They failed 257,000 and 354,000 calls in the 13 s after a pause, where [the earlier build](client-windows.md#24-servers-in-turns-with-060) had failed 68,000 to 158,000 in 25 s. The runs are not alike. That script gave the servers about three minutes before the pause, with gaps in which the
compilers had all the cores. This one gives them 60 to 90 s and no gap, and they carried 56,000 a second in the overload where they had carried 72,000. So we think that they were simply offered all that they could carry. A loss from other changes since has not been ruled out.

The six servers above, which recovered, had 2,500 calls a second for each core. These had 4,300. So the six were then given 4,000, in one pair of runs on the busy machine, with and without all but the first two mends.

| Failed calls | The first 30 s, as the load rises | The next 10 s | The 20 s after a pause | Seconds of those in which over 1% failed |
|---|---|---|---|---|
| Without | 39,373 | 34,691 | 28,620 | All |
| With | 9,197 | 2,659 | 9,597 | The first, and most from the tenth to the eighteenth |

So the mends help near capacity too. The second spell begins as a server's 8 s of catching up end. Homes then refuse writes again, and searches of busy ranges are refused as a crowd's, since a starved loop's round trips look like a full network's. That is the next thing to mend.

After a restart, the last of the 24 was ready at 52 and 50 s, which is when the load's last calls had timed out. The earlier runs' 36 s was the end of their load too. **So under that load they do not get ready at all,** or not within 49 s. A tenth of the calls succeeded from about second 32.

In the second restart the client also narrowed its window at each empty reply of a cold server, and used no cold server as a relay. It failed 1,909,000 calls against 1,943,000, so that was not kept.

In the dense scene, 26,000 of 58,000 failed calls were given up before any server answered. Another 16,600 were refused by the client itself, whose 16,384 reads in progress are under 4 s of that load.

## The restart is processor time

Three servers on a core each, with 1.5 million items and 10,000 calls a second. Shares of their first 14 s:

| Compilers | The loop | Loading | Query threads | Starting Java | Merging runs | The collector |
|---|---|---|---|---|---|---|
| 35% | 17% | 13% | 11% | 8% | 7% | 3% |

Loading and linking classes is 14%, across those. Until its code has settled, a server spends about 14 s in the optimizing compiler and 4.5 s in the quick one. On half a core that goes on for minutes, and the servers that we call warm never are.

From its eighth second of searches, a server also raced its vector kernels, which are slow until they are compiled. That was 5% of seconds 19 to 44 after a restart on half a core. It now waits, for two minutes at most, until a thread can get half of a core. Its gain by itself was not measured.

### The compilers' flags, and the ahead-of-time cache

The same servers at 12,000 calls a second, on an idle machine, before the last three rows of the causes were mended. Each variant had six restarts, in a random order, and each restart was watched for 32 s, or 384,000 calls. No checked answer was wrong.

| | Failed calls, thousands: median | Least to most |
|---|---|---|
| **As it is: ZGC, and no cache** | 200 | 148 to 220 |
| No profiling while the optimizing compiler is behind (`Tier3DelayOn=0`) | 195 | 179 to 254 |
| That, and its thread at a nice of 8 | 248 | 228 to 286 |
| No code left out for paths not yet taken (`PerMethodTrapLimit=0`) | 193 | 160 to 220 |
| About half of the inlining | 190 | 177 to 198 |
| The cache | 184 | 174 to 209 |
| The quick compiler alone | 141 | 127 to 158 |
| G1, without the vector module | 172 | 166 to 193 |
| That, with the cache | 137 | 122 to 153 |
| That, but without its profiles | 135 | 130 to 160 |
| With them, and the optimizing compiler at a nice of 8 | 133 | 52 to 148 |
| Shenandoah, without the vector module, with the cache | 217 | 172 to 261 |

**In JDK 25 the cache keeps linked classes and profiles only without ZGC, and only without an incubator module.** With either, its log shows no linked class and no profile, though the training run had recorded 12,826. So the [earlier trials](restarts.md#where-a-starts-time-goes), where they had either, cannot have tested profiles.
A cache that was made under G1 is refused under ZGC. An empty server is ready after 3.6 to 4.4 s of processor time without a cache, 2.6 to 2.8 with what ZGC or the module allows, and 1.2 to 1.4 with all of it.

Nothing was kept. No flag is outside the noise. The cache that we could have is inside it too, and needs a training run on each machine. The full cache would save a third, but costs the collector that gives the best query p99, and the vector kernels.
Its gain is from linked classes and not from profiles, and the rows without the module were also spared the race of the kernels. Look again when a JDK has both the cache for any collector and a finished Vector API.

## The other known issues

| Issue | What was tried |
|---|---|
| Writes are refused after a pause of 2 s | Ended. The simulated run of 12 servers and 200 clients that failed 6 writes fails none. |
| Writes wait up to 6 s as an overload begins | Single writes were made to wait for room before they are logged, as those of batches do. `GoodputScenarioTest` then failed 3 of 10 runs with other seeds, against 1 of 10 without. Not kept. A home cannot tell the start of an overload from a dead reader of the ground, so the ground must say which it is. |
| Clients of 0.6.0 | Nothing was built. At four times capacity, 48 of them left 600 queries a second. The gate refuses a request for nearly what it costs to answer, so it must stop reading such a link. |
| Writes crowd out queries on one core | Nothing was built. A share for writes in the client would refuse writes wherever the loop has a core of its own, so the rule belongs in the server. |
| A restart of full servers; a zone lost beside starved ones; a surge onto starved hosts; gossip after an overload | Their tests still fail with these changes. Nothing else was tried. |

`StormScenarioTest` had held for about half of its seeds. It now held for 11 of 11 others. We did not find which change did that.

`ExtraRequests`, `HedgeBudget`, `LineLimit` and the paces of homes remain. No failure above traced to them, and no attempt was made to do without them. Recalls and new leases also still go by a fixed silence.
