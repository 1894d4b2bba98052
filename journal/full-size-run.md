# The brief at its full size

## The questions

One machine cannot answer these, since its packets are nearly free, its servers share a disk, and it holds six full servers at most.

**On 24 machines** of two cores and 8 GB, each with the brief's 15 million copies and default settings:

1. Does the stadium settle where packets are dear? On 0.4.0 it failed 17,000 and 52,000 calls there, and none on one machine. The cure has been shown only in the simulator.
2. Does the data stay in memory on a real machine of 8 GB, beside the page cache and the network's tunnel?
3. What do the restart of a server, of a zone and of all cost on two cores?

That is the smallest cluster on which the stadium collapsed. It also rehearses every script of the next run, and shows how much one load machine can send.

**On 400 such machines**, with 2 billion items:

4. Do layout, import, map and repair work with some 37,000 ranges? The simulator has run that many, but without their data or real costs.
5. What is query p99 at the peak, in calm and through each failure, against the floor on the same machines?
6. What gives first above the peak?

## The first 24 machines

Six more machines sent the load. The network is a tunnel on the machines' own cores, and the hosts took 5% of the servers' time on average, and up to 29% of one's. Each row is one run. No checked answer was wrong.

### The import

| Build | Rows a second | Servers that stepped aside as stragglers | "Stops waiting" for a reader |
|---|---|---|---|
| 49331bbc | 125,000 in its first 100 s; 218,000 over all 120 million | 92 times in 100 s | 19,600 |
| 1ad5b36c, stopped after 75 million | 440,000 with the layout, and about 540,000 once under way | Never | 10 |

[Pacing](bulk-inserts.md#pacing) had been tried on one machine only. On two cores a server's own disk threads, its collector and the tunnel kept its loop waiting, so it took itself for starved. It gave up its leads, which unpacked
every batch in flight, and its pace fell to the least. One server won 1,255 elections in 100 s.

### Calm and faults

At 49331bbc, with 22,800 operations a second for 400 s. No call failed, and 116,491 answers were checked.

| | Query p50 / p99, ms | Write p50 / p99, ms |
|---|---|---|
| The floor: the median of six load machines | 1.6 / 9.8 | 4.7 / 20 |
| Calm | 4.3 / 20 | 23 / 67 |
| A machine loses power for 10 s | 3.8 / 22 | 24 / 91 |
| A zone is cut off for 30 s | 4.9 / 29 | 37 / 1,330 |
| A zone restarts | 3.6 / 25 | 25 / 162 |
| A machine is lost | 4.0 / 22 | 25 / 163 |

In calm the servers' machines were 62% busy, of which the JVM was 27 points. Under the floor they were about 30% busy. The data stayed in memory, at a resident size of 6.3 GB at most, and the largest folder had 5.4 GB.

A load machine of two cores could not send 10,000 operations a second, and one of three cores sent 14,000, late. At 3,800 they were already 60% busy.

### The stadium collapsed

At 1ad5b36c, 1.26 million calls failed in 95 s, nearly all of them writes. The crowd's ground was split eight times by second 16, and then **nothing moved**. Its three servers took about 14,000 writes a second. Their machines were 85% busy,
but their loops ran for only 52 to 59% of the time, and each stepped aside as a straggler six or seven times. The simulator and one machine had both shown this planner to settle: neither has a loop that must share its core.

### So did the restart of all

With the page caches dropped and the load running, 1.04 million calls failed over 70 s, which is no better than 0.4.0. Servers were ready after 34 to 73 s. Without load, and with the caches kept, the cluster was healthy within 21 s.

### A mistake in the scripts

Two runs gave the load machines 10 or 12 s to start, and those that were late refused to run. The stadium then seemed to pass, at a sixth of its load. Check the operations a second before any other figure.

## The second 24 machines

The question: does the stadium settle now that a crowd whose steps wait counts as busy, and a server that shares its cores with its own work no longer steps aside? The causes were inferred from logs, and the models had misled before.

It did not. At b7ce90e2, 893,000 calls failed, 22,000 of them searches. These hosts took 14% of the servers' time on average, and 40 to 48% from one of the crowd's three, so the two runs do not compare. The import took 480 s.
The planner now gave orders, but chose stragglers as takers: without leads they looked the idlest. Each such move was given up after 5 s and ordered again. And overload fed itself, since a server that was behind paid more for each write.

## The third 24 machines

The same question, with both of those mended. It is asked once more at this size because a minute on 400 machines costs as much as a whole run here.

Nearly. At 81d4e827 the cluster took the whole crowd, and **18,020 calls still failed**, 5,324 of them searches. All but a few hundred fell in seconds 44 to 64, while one machine was 96% busy and its pieces were slow to leave. The hosts took 8% on average, and 55% from one server.
Afterwards a search of 1 km asked 21 servers at p99, witnesses included: servers this small cannot carry the crowd among seven.

| | Query p50 / p99, ms | At the stadium, p99 | Write p50 / p99, ms |
|---|---|---|---|
| Seconds 60 to 85, at the crowd's height | 5.6 / 36 | 67 | 268 / 1,710 |
| Calm, a minute later, with 13% taken by the hosts | 5.2 / 27 | | 42 / 188 |

A JVM used 0.55 cores in calm, which is 580 µs an operation. The import took 300 s. The restart of all was no better: 1.28 million calls failed, some still after 75 s, and servers were ready after 46 to 92 s. Their processors were
saturated throughout, and hardly waited for the disk.

## 400 machines

The stadium does not yet hold on 24, so it comes last in the run, where it cannot spoil the other events. We went ahead because questions 4 to 6 do not depend on it.

The build was ae099afc, and 96 machines of three cores sent the load. **The cluster took its 2 billion items, and did not carry the peak.**

### Layout and import

The servers formed a cluster within a minute, and laid out 37,197 ranges in under one more. Five of them kept only the control range. The import took 18 minutes, at 1.9 million rows a second, with the median machine half busy.
`status` then counted exactly the items and the loaders' 17 markers. Folders had 5.2 GB on average and 5.8 at most. An idle JVM used 0.07 cores, and the control leader's 0.3.

That time flatters the importer. Its rows came by districts, as from an export, and not in random order. And the 40 loaders stalled in turns, so that the slowest had done a third as much as the quickest. To save machine time, 25 more took over the ends of
the slow ones' shares. Left alone, the import would have taken longer.

The layout cut some ranges too large: 3,100 split during the import, and 2,100 merged within ten minutes after it.

### What we lost by accident

We had planned ten minutes at the peak. The program that drove the run was interrupted twice, and the machines idled for 18 minutes. Once the load missed its start, so the planned faults struck an idle cluster:
a loss of power, a machine lost for good, a zone cut off and a zone's restart. The restarted servers were ready after 24 s at the median, and 42 s at most. There was time left for one run of 200 s, and none for a lower rate.

So that run was harsher than planned. No server had ever answered a search, a third of them had restarted 100 s before, and the load rose from a tenth to the peak in 22 s. **It cannot tell a cluster that is too slow from one that started too cold.**
Next time: let each machine work out the start from its own clock, and raise the load in steps that are each held.

### The run

| Seconds | Event | Answered a second, of 380,000 | Query p50, ms | Failed queries; writes, millions |
|---|---|---|---|---|
| 0-35 | None | 179,000 | Most failed | 6.0; 1.0 |
| 35-65 | A machine loses power for 10 s | 247,000 | 279 | 3.5; 0.5 |
| 65-85 | A zone is cut off | 138,000 | Most failed | 3.7; 1.1 |
| 85-115 | It is back | 167,000 | Most failed | 5.6; 0.8 |
| 115-135 | The stadium builds | 286,000 | 110 | 1.6; 0.3 |
| 135-165 | It is at its height | 324,000 | 59 | 1.0; 0.7 |
| 170-200 | The load rises to twice the peak | 339,000 | 4,200 | 6.5; 0.4 |

None of 132,994 checked answers was wrong. Searches of 1 km were answered by 1.4 to 1.8 servers on average, and 4 at p99, retries included.

The floor ran next, on the same machines at the same rate, for 15 s. The typical load machine saw a query p50 of 2.1 ms and a p99 of about 15. So the network can carry the answers, and what it could not carry was ours.

### What the records show

| | Among 24, in calm | Among 400, seconds 0-35 |
|---|---|---|
| A server's machine is busy; of that, taken by its host | 69%; 13 points | 86%; 15 points |
| Its JVM, cores | 0.55 | 0.67 |
| A load machine is busy, at about 3,900 operations a second | 49% | 88% |
| TCP segments that it sends a second | 24,000 | **79,000** |

- **The load machines sent three times the segments for the same calls,** though half of the answers never came. They were at 20,000 in the first ten seconds, at a third of the load. A client with 400 sparse links shares no packets, and pings, hedges and retries come on top. We do not know their shares.
- **Failure handling fed the overload.** Servers began to step aside as stragglers in the first ten seconds, and did so 1,787 times in 80 s. Each time all their leads moved. Ranges stopped waiting for a reader 289,000 times and lost their leaders 19,000 times, and clients took 1,737 detours through other servers.
- **The map then costs too.** After sending, the commonest place for a loop to be found late was in learning routes from gossip.
- It was recovering whenever it was left alone, from under half to 85% of the load, which fits compilers that were catching up.

0.2.0 [carried this peak](scale.md#the-full-peak) with a tenth of the data, on hosts that took nothing. It had no witnesses, which double a query's messages.

Two wrong signals also showed. `status` said throughout that the loss of one zone would stop the control range, whose five replicas were two, two and one to a zone. And it twice said "not fully serving" during the import, while ranges split.

### What we planned next

1. Count a client's packets among 400 servers, in the simulator, in calm and when servers are slow. `ScaleTest` counts messages, which hides the packets that they share among 24.
2. Bound how many servers may step aside at once. When a large part of the cluster is late, none is a straggler, and moving leads only adds work.
3. Start a simulated 400 into the peak with slow processors that then recover, and require it to settle.
4. Only then ask the machines again. A tenth of the data, with ranges a tenth as large, loads in two minutes and would answer most of it.

## The second attempt

Since then, [only one server of a range steps aside](stragglers.md), a client's [extra requests have a budget](packets.md), [tiny crowds stay put](crowds-on-two-cores.md), and an import's layout has a larger sample.

The first run also had a flaw that we found only afterwards. With over 256 machines, this virtual network sets links up on demand, and delays a packet on a link that has been silent for half a minute, by seconds if many start at once.
So the servers now run two to a machine of four cores and 16 GB. Each still has two cores and the heap of a machine of 8 GB, and 400 of them fit below that limit with their load.

**On 24 such servers,** as a rehearsal of every script: does the stadium now fail no call, and what do the load machines need?

**On 400, with 2 billion items:** was the cluster too slow, or too cold? The load rises in steps that are each held, and then questions 5 and 6 are asked again. One machine cannot answer that, and the simulator
[did not reproduce](packets.md) the packets of the first run.

### The rehearsal

Twelve machines of four cores ran ef26267c, and three of six cores sent the load. The hosts took 11% of the servers' time and 20% of the load's. No checked answer was wrong.

| | Failed | Query p50 / p99, ms | Write p50 / p99, ms |
|---|---|---|---|
| Calm | 0 | 8.8 / 44 | 45 / 228 |
| A machine loses power | 143 | 8.7 / 105 | 52 / 963 |
| A zone is cut off, while that machine's servers still load | 5,380 | 9.6 / 3,228 | 89 / time-out |
| A zone restarts | 0 | 6.4 / 29 | 45 / 184 |
| The stadium builds | 126, all writes | 8.4 / 174 | 241 / 2,998 |
| It stands | 0 | 6.0 / 29 | 176 / 430 |

The stadium failed 126 calls where it had failed 18,020, and a search of 1 km asked 12 servers at p99 where it had asked 21. The machines differ too, so that is not the gain of one change. The cut came too soon after the loss of power:
the third replica of most failing ranges was itself a straggler, so a server that was still loading had to serve alone. The floor's p99 was 600 ms, measured just after the servers were killed. So the large run measures it first, and leaves more time between faults.

The machines were 62% busy in calm, so the large run has five cores to a machine, not four.

**The "three times the segments" of the first run was a wrong measure.** The kernel's count includes the tunnel's own traffic: a loader showed 41,000 segments a second while its interface sent 400 packets.

### The import

It took 838 s, with nobody helping the slow loaders. 132 ranges split and 30 merged, against 3,100 and 2,100. The loaders kept within a factor of two of each other. But machines were only 20 to 30% busy, and each server took about a third of the rows a second that it takes among 24.
Our guess is that every loader waits for the pace of the servers whose hosts take half of their time. We did not test it.

### 54 load machines were too few

The first load was even up to 285,000 a second. At the peak, query p50 was 5 to 100 ms from one load machine to the next, and seven of them failed thousands of calls. The servers' machines were half idle, and connected to each other in 2.4 ms.
But each load machine sent 21,700 packets a second, and its tunnel was saturated: its links' round trips were 22 ms. Among 24 servers a call takes 2.0 packets, and among 400 it takes 3.1 to 3.4, since neither calls nor acknowledgements share any.
The rehearsal had shown the tunnel's processor time level off at the same 0.6 cores, and we had missed that.

We stopped that run after about 220 s, with the loss of power behind it, and doubled the load machines. That took the cluster over 256 machines after all, but under load no link is silent for long.

#### A client that is late gets dearer

The failing load machines used 2.2 to 2.7 cores in the JVM, where the others used 0.9. Six seconds of profile from two of them agree:

| Where a client's threads were | Share of samples |
|---|---|
| `Alarms.ring`, and the waiting reads that it resumes | 36% |
| Hearing witnesses | 16 to 23% |
| `Calls.failLate`, and closing connections | 14 to 19% |

A sound client had a tenth as many samples, spread flat. So lateness makes work that makes more lateness. One of the two had lost only 4% to its host, and another came back by itself. It has since been [mended in part](late-calls.md).

### The run

[The earlier figures](earlier-figures.md#400-servers-of-050) have the figures. **Warm servers carry the peak,** and the collapse did not come back. This run does not show that a cold start into the peak is cured, since we avoided one.

- Four load machines had 56,000 of the 62,525 failures. We chose those four afterwards, by their failures. Three lost 47 to 52% of some minutes to their hosts. The fourth failed mostly above the peak.
- The cut failed calls on every load machine for about ten seconds, and the zone's restart for about fifteen. Most of the named ranges were said to have no majority, and a few servers were named again and again. We did not trace those.
- The restarted servers were ready after 39 s at the median, and 99 s at most.
- The stadium, which had been the hardest case, failed 32 calls. Its searches had a p99 of 91 ms, against 72 for all.
- Repair took about 70 s for two servers' replicas, after the 30 s that it waits.
- The floor ran on the first 54 load machines, at twice the rate for each, and beside servers that had just started. Its p99 of 30 ms may be too high, which would flatter us. The first attempt's was 15.

The machines were held for 40 minutes, at 890 core-hours. A tenth of the data would have saved about 250 of them, and enough load machines from the start about 150.

### What to try next

1. Make a late call cost a client no more than a prompt one.
2. Trace the ten seconds after a zone's cut, starting with a range whose other two servers include a starved one.
3. Send fewer packets for a call: the witness's ping and the bare acknowledgements are two of its three.

## The last 24 machines

The question, written before the run: on machines of three cores, as in the study of 0.4.0, what do the stadium and a restart of all cost on the finished code? The last changes to both had run only on one machine and in the simulator.

[The earlier figures](earlier-figures.md#24-servers-of-050) have the figures of this one run, which cost 34 core-hours.

- **The stadium settles.** No search failed, and the crowd stayed on few servers. 1,692 writes failed while it built up, against 18,020 calls on the third 24 machines.
- **A restart of all is no quicker than on 0.4.0.** Servers were ready 37 to 82 s after their start. On one large machine, servers with the same data and as many cores stop failing calls after 18 to 21 s, in half the time of 0.4.0.
  Here the tunnel takes its share of the three cores, which the third run found saturated. [Restarts](restarts.md) has the profiles of such a start, and its floor.
- **Calm was worse than in the earlier runs,** with a query p99 of 52 ms against 20. The floor's was twice as high too, and one load machine was slow. A later phase with three times the share of writes had 33 ms.
  So the ratios to calm flatter the stadium and the zone's restart: against 33 ms they are 2.4 and 3.2.
- The zone's restart failed 407 calls, where the earlier runs on 24 machines failed none. We did not trace them.
- No process was over 5.9 GB.

## The rebuilt servers

Written before the runs. Since the last large run the servers have a gate, flat blocks and streams, and the clients have windows. One machine and the simulator say that a pause, an overload and a cold start now end by themselves. Both have misled before, since neither has dear packets and stolen cores together.

**On 24 servers,** two to a machine of five cores and each with the brief's 15 million copies:

1. Do the scripts work, and how many packets can such a machine's tunnel carry? That sets the shape of the large run.
2. How long do calls fail after a restart of all, and how soon is a lost machine repaired?

**On 400, with 2 billion items:**

3. Do cold servers and clients take the peak within 30 s, and is a pause of all over within 5?
4. Why do calls fail after a zone's cut? The bench now counts each second's failures by cause, and every machine records what its host takes in each second.
5. What gives first on the way to three times the peak, with 200 load machines?
6. Where does the time go at full size?

[Performance](../docs/performance.md#on-separate-machines) has the figures of both runs, and [where the time goes](where-the-time-goes.md#400-servers) the shares. They cost 35 and 862 core-hours. The simulator [had run the same events](simulated-scale.md) before.

### The 24

The cold start and the pause, which had been the collapses, were over in seconds, and 22 servers carried three times the peak without a failure. Two things missed badly:

- **Repair took 190 s.** Each sender had two copies in flight and waited for every piece, so it used 14 MB a second of its 64. Our plan cut a zone off 100 s after the loss, and so took a second replica from some ranges. Those failures were correct, and say nothing of a cut.
- **A start under load took twice as long as one without:** ready after 43 to 53 s at the median, against 21. The threads that load had 0.33 cores, not 0.92, and a loading server was given leads.

Both were changed within the hour. Only the first change was in the large run.

### The imports

| Attempt | Rows a second | Ended |
|---|---|---|
| 2 billion items, 54 loaders | 1.1 million, where 0.5.0 had 2.4 | Stopped at 155 million: it would have taken half an hour |
| The same, 216 loaders | 1.2 million at best | Stopped at 80 million |
| 200 million in ranges a tenth as large, 54 loaders | 0.6 million | After 346 s |

The servers' machines were 13% busy in the first attempt, and loaders stood still for 20 to 40 s at a time. We guessed that loaders stalled one by one, so that more of them would help. That was wrong, and cost 68 core-hours.
The counters show a fifth of the rows written twice, the second time singly: one late home failed a loader's whole batch. That is mended in the client, and seen only in the simulator. Whether the rest is worse code or worse hosts is not known.
The rehearsal had not warned us: it took 329 s, against 295 on 0.6.0.

**So nothing here shows 0.7.0 with 2 billion items.** The tenth has as many ranges, servers, links and calls. It makes starts and repair look quicker than they are. And inserts split its small ranges sooner, so that some 800 splits ran beside the events.

### What failed, and why

| Event | Most of the failures |
|---|---|
| The cold start | 99% were refused by the client itself, which had more reads than its threads could start. Its compiler took a third of its CPU. Half were on the 25 load machines that lost 30% or more to their hosts. Servers refused almost nothing. |
| The lost machine, the stadium | One and three load machines, which were starved by their hosts. Such machines also make the p99 of all five times the median machine's. |
| The pause | Calls that waited through it. Afterwards, the clients' own backlog. |
| The cut | Ranges whose two remaining servers were out of touch with each other, and servers that refused queries to let their replication through. All 200 load machines saw it. |
| The zone's restart | Its first 15 s were seen everywhere. A tail of 45 s followed. Over half of all were on the 24 most starved load machines. |
| Twice the peak | 96% were on the 34 most starved load machines. |
| Three times and more | The client's own refusals: 46% of the failures at three times, and 90% at six |

A call costs the client 137 µs among 400 servers at three times the peak, against 86 among 24, and takes 2.7 packets, against 1.9. At the peak it takes 3.3 packets, as it did before: the target of 2.3 is missed.

The virtual network sets links up on demand above 256 machines, and takes up to half a minute to spread a cut. Both make the cold start and the cut harsher than on a real network, by an amount that we did not measure.

**The last run failed fewer calls through the zone events:** 4,981 and 7,446, against 113,187 and 55,866. Its hosts took 9%, not 14%, and its servers were warmer. Its clients had no windows. We cannot say from these two runs whether the new code is worse there.

One wrong signal showed. Five seconds into the restart of all, a status that called itself current counted 33,943 ranges, of 38,843.

### Our mistakes

- The floor failed twice. First its load began before all its servers listened, and then its list named the machine that we had destroyed. It ran last, on 398 servers, while logs were being fetched.
- The rehearsal's plan left too little time between two faults, as an earlier one had.

### What to try next

1. Make a cold client quick. It is now the whole of a cold start's failures.
2. A client among 400 servers pays for sparse links. That, and not the servers, bounds this cluster at 3.4 times the peak.
3. Time a zone's cut on the same machines with 0.6.0 and with this build, among about 100 servers.
4. Try an import on 400 servers for two minutes before planning a run around it.

## Zones, repair, and a thousand servers

Written before the runs.

**On 96 servers,** shaped like the 400 and with a quarter of their load machines:

1. Is the new code worse than 0.6.0 through a zone's cut and restart, and in an import, or were the hosts worse? Both builds run on the same machines. One machine cannot cut a network, and does not have its hosts take half of a few servers' time.
2. Do the mends that follow from it hold there?

**On 24 full servers:** how long do repair and a restart of all take since they were changed?

**On 1,000 servers,** which have so far run only in the simulator:

3. Do they form a cluster, lay out an import and take it?
4. What does an operation cost there, and how busy is the control range's leader?

At most 2,048 cores can be had, and the 400 used 1,600. So each of the 1,000 gets 1.5 cores in place of 2.5, and the load rises in held steps, since the machines may give before the peak.

**On 96 servers with four load machines,** asked after the run on 1,000: does a client that fills its own network now keep its goodput and recover? That mend has been seen only in the simulator, and one machine's loopback cannot be filled.

**On 400 servers again,** with the release's code: do the mends of the cold client, of calls beside a dead zone and of the write window hold at the brief's size? The 96 had too few links and ranges to show the cold client at all.

### 0.6.0 and the new code on the same 96

48 machines of five cores held 48 million items in 9,100 ranges, and 48 of three cores sent the peak. The new build is 30bf7da5. 0.6.0 had 40 s of rising load first, and the new build none. Each is one run, and no checked answer was wrong. The hosts took 13 to 17% in calm.

| | 0.6.0 | 30bf7da5 |
|---|---|---|
| The import, s | 123 | 121, 106 |
| Failed in a cold start into the peak | Not run | 0 |
| Calm: query p50 / p99; write p50 / p99, ms | 6.1 / 71; 48 / 299 | 5.2 / 72; 46 / 389 |
| Calm: cores of a server; µs of the client for a call | 0.63; 225 | **0.75**; 207 |
| Failed as a zone is cut off for 30 s | 1,475 | 0 |
| As a zone restarts | 4,904 | 146 |
| Of the calls due from 2 s before a pause of all for 8 s to 5 s after it | 400,283 | 67,626 |
| Later than that | 60 | 0 |

**So our fear was wrong.** The new code is better through each fault, and imports as quickly. What was worse on the 400 came from their hosts, their size or their network. A server's CPU is a fifth higher in the first minute, and the same during the cut (0.58 cores each). That fits a compiler that had less time, but we did not profile it.

The 146 were calls that gave up early though two replicas lived. [Such calls now use their timeout](short-handed-ranges.md).

### 24 full servers again

The same build, with 15 million copies each. The hosts took 7 to 12%, against 27% in the first run, so not all of the gain is the code's.

| | e9ec4f1c | 30bf7da5 |
|---|---|---|
| The import, s | 329 | 224 |
| A restart of all at the peak: seconds with failed calls; failed | 55; 420,847 | 18; 88,463 |
| Servers are ready, at the median, s | 43 to 53 | 15 |
| A machine is lost: its replicas are whole after, s | 190 | 60 to 70, of which 30 are `repair.after-ms` |

All failures of the restart's second half were writes, mostly refused with 5 s left because their home was still loading.

### 1,005 servers

Five servers shared each of 201 machines of eight cores, and 55 such machines sent the load. That shape stays under the 256 machines above which links are set up on demand. The build is 6e2f3a0b. It cost 428 core-hours.

They formed a cluster in under half a minute, laid out 19,400 ranges in 30 s, and took 100 million items in 151 s in all. No server logged an error, and none of 218,289 checked answers was wrong.

| Offered a second | Share of the peak | Succeeded | Query p50 / write p50, ms | Server µs an operation | Among 24 |
|---|---|---|---|---|---|
| 238,700, from cold | A quarter | 237,300 | 7.5 / 43 | 1,510 | 1,250 |
| 477,400 | Half | 453,200 | 83 / 116 | 1,230 | 970 |
| 716,000 | Three quarters | 530,400 | 1,655 / 514 | | 800 |
| 954,750 | All | 528,100 | Time-outs / 721 | | 640 |
| 477,400 again | Half | 428,700 | 573 / 375 | | |
| The same, as a zone restarts | Half | 418,700 | 647 / 504 | | |

- **The load machines' network gave at half of the peak.** Each machine's tunnel is one thread, and was at 27,000 packets and 175 MB a second, with 3.2 packets a call. 24 of the 55 failed no call then. We had measured 55,000 to 75,000 packets between a few machines, and hoped for too much: among 200 peers it shares nothing. The servers used 41% of their machines at most.
- **The control range's leader has room.** Its loop ran for 0.23 to 0.26 cores at every load, and it kept its lead through the zone's restart.
- **An operation costs 1.21 and 1.27 times what it does among 24** at the same rates, in the same seconds after a cold start. The 24 had fifty times the data each, and more cores. The target of 1.2 at the peak is not shown.
- **A client with a full network makes it worse.** It took sound servers for silent, had 110,000 links relayed, and the servers sent about twice the bytes that the answers needed. Goodput held, but the clients did not recover when the load fell back to a rate that they could barely carry.

The peak's load on 1,000 servers needs about 200 load machines, which do not fit beside them in 2,048 cores.

### A client's own network

96 servers, and four load machines that each went from 6,000 calls a second to 25,000 for 24 s and back. The mend [narrows a client's windows](peak-in-the-simulator.md) when its own network is full.

| | Before (6e2f3a0b) | After (521e6698), twice |
|---|---|---|
| Goodput of all four in the overload | 61,200 | 66,200; 66,100 |
| Failed from 5 s afterwards | 27,545 | 18,709; 5,283 |
| The host's share of the worst machine | 68% | 49%; not recorded |

**That proves no gain.** In every run three machines kept about 17,000 a second each, and failed nothing from 4 s afterwards. The fourth had lost half its time to its host. It fell to a third or a half of what it had carried before, and failed calls for 15 to 25 s afterwards, with either build.

### 405 servers, whose clients' records we lost

The release's code (6d4f239f) ran on 135 machines of seven cores, with 121 load machines and 100 million items, through a cold start, a cut, a zone's restart, a pause and a lost machine. The load machines' records were too large to be fetched together, and we gave the machines back without reading that reply.
**So this run has no count of failed calls, no latencies and no checked answers.** It cost 278 core-hours. The servers' counters remain, and they are not reassuring:

| A second, over all servers | Offered | Calm | During the cut | The last 20 s, after the pause and the lost machine |
|---|---|---|---|---|
| Writes | 80,800 | 80,000 | 72,200 | 79,900 |
| Requests for rows | 304,000 searches | 330,000 | 404,000 | 439,000 |
| Writes refused as misrouted, and sent again | | 10,700 | 49,800 | 21,400 |
| Calls relayed | | 2,400 | 23,300 | 6,300 |

Among 96 servers the same counters show 2% more requests than searches, and next to no misrouted writes. Here the hosts took 16% on average and 72% from the worst machine, and the refusals gathered on a few machines. No server logged an error, and writes never collapsed.
But about a tenth of the writes were not saved during the cut, and the repeated searches had not ended 50 s after the pause. Whether the longer retries of this release add to that is not known. **Nothing shows that the targets at 400 are met.**

### The release on 96

With what was left we ran 6d4f239f as above, on other machines, some of which lacked AVX-512. The hosts took 6%. [Performance](../docs/performance.md#96-servers-beside-060) has the figures. The cut and the zone's restart failed no call.
Three calls failed in the first minute, all large answers that a busy server would not begin. Calls that meet a pause of all are still given up, though their timeout would have outlasted it.

All these runs together cost 978 core-hours.

### Thin servers warm up later

In the thin scene, and in the first minute on the 96, a server takes a fifth more CPU than 0.6.0's. Four clusters of three servers ran side by side for three minutes, at 950 operations a second for each server. These are µs an operation in successive 20 s, in one run of 521e6698:

| | | | | | | | | | |
|---|---|---|---|---|---|---|---|---|---|
| 0.6.0 | 855 | 515 | 431 | 324 | 375 | 388 | 396 | 379 | 419 |
| New | 677 | 592 | 467 | 352 | 392 | 379 | 390 | 359 | 404 |
| With Java's own thresholds for the second tier | 740 | 577 | 422 | 336 | 366 | 368 | 366 | 345 | 395 |
| Without the cache | 828 | 592 | 387 | 285 | 333 | 356 | 350 | 340 | 377 |

The new code is 8 to 15% dearer from second 20 to 80, and level afterwards. So at least part of the gap is compiling that the cache puts off. Among 24 servers we have not watched for long enough to see it close.

### Our mistakes, again

- The first load on the 96 missed its start, as one had two runs earlier, because copying the scripts took the 25 s that we had allowed. We had wiped the data before we looked. That cost 45 core-hours.
- We queued the return of the machines behind the fetch of their records. Look at the records first.
- We ran a new client against servers of a build that was 15 minutes older, and every call failed. A flat frame had gained a field between the two. Only releases can be mixed.
