# Costs that grew with the cluster

Before a run of two billion items on 400 machines, the simulator was given that many servers and ranges. [large-map.md](large-map.md) and [slow-control.md](slow-control.md#the-collapse-that-was-left) have two of the findings.

## A probe before a write

A logged write can only roll forward, so a home first needs word that the ground has its majority. Word from the ground's leader held for 2 s. At the peak, a home among 400 servers calls each other server every 2 s, so by calculation 37% of
writes had to ask first, and 85% among 1,000. In the simulator, with 24 servers at 48 writes a second, 40 probes a second were sent.

| Option | Verdict |
|---|---|
| Let the word hold for longer | Writes must be refused from 5 s after a loss, which still leaves 12% at 400 servers and 70% at 1,000. |
| Put it in the quorum's gossip | That goes from neighbour to neighbour, and is allowed seconds. |
| Each step's reply names a few other writable servers | 70 bytes a write, and no help at a light load. |
| **Reports say it, and their replies name the exceptions** | Chosen. It costs 20 bytes a report, and 1 KB with a zone of 400 down. |

Only the last was built. Such word is up to two report intervals old when it is used, which is 4 s at 1,000 servers. A follower took up to 2.4 s to notice a lost majority, and the sum was too much. So a server now withdraws its word as soon as a peer that
it needs has missed a beat, and the word holds for 4.2 s. Its age is taken on the causal clock, so time in a slow leader's queue counts. Without a control range, homes probe as before. Up to 16 servers they always do, since a probe refuses sooner.

With 400 servers and 800 writes a second there is now under one probe a second, and 82 on average in the 20 s after a zone's loss. An import of 124,000 items sent 70,000 probes before, and none after. The price is that a write to a range that has just lost its majority can
end in doubt for the first seconds, where a quiet link would have had it refused.

## The test

`ScaleTest` gives each server six ranges, and five moves or five searches a second. These figures are from before the planner [counted peers](#a-servers-peers).

| | 24 servers | 400 |
|---|---|---|
| Messages / bytes of a move | 18.8 / 4,488 | 19.4 / 4,505 |
| Of a search | 4.2 / 529 | 4.3 / 451 |
| Messages a second of an idle server | 46 | 52 |
| Links that it uses | 18 | 30 |
| Servers that a restart disturbs, for two restarts | 8 | 10 |

A restart disturbs the server's own peers, whose number differs from server to server, so the test scales that count to the mean server. The margin was thin. A restart disturbs exactly the server and its peers, and the mean server has 7.25 peers among 24 and 8.86 among 400, which is 19.5% more with itself and 22% without. The result also depends on the two servers that are drawn: 17.6% if both have ten peers, and 22.2% if both have seven. Scaling only the peers takes that chance out, but is looser by 0.4% on average, and was taken back. The test leaves the map's gossip out of a call's bytes: the start of a load makes the planner move some ranges, and every server hears of each.

## A server's peers

The test later failed: a restart disturbed 8.14 servers among 24 and 10.03 among 400, which is 23% more. For a while that was marked as an expected failure, with a limit of a third beside it. That fixed nothing, and the test is now as it was.

A restart disturbs the server and its peers, or seven others if it has fewer. Mean peers through the test's run, on its seed:

| | 24 servers | 100 | 400 |
|---|---|---|---|
| Ranges as preset | 4.2 | 3.9 | 3.9 |
| Homes split and placed | 5.0 | 6.1 | 6.0 |
| Items written, ground balanced | 5.5 | 8.1 | 8.7 |

There are two causes.

- **The balancer took on peers for nothing.** It offers a patch to the emptiest server anywhere, and in a large cluster that is nearly always a stranger to the patch's other holders.
- **The test's preset orders servers by number, and the planner by name.** A large cluster lays its homes out again, so they get other peers than the ground has. With the preset in the planner's order, a restart disturbed 9.63, 8.88 and 8.76 servers.
  That passes, but changes the workload, and was not kept. It also shows how much the figure for 24 depends on the layout.

The first is no artefact of the test. These are the servers that a restart would disturb in the model of `bench placement`, with peers counted by a temporary patch: 600 cities, 5 million items a server, seed 1.

| | 24 servers | 100 | 400 | 1,000 |
|---|---|---|---|---|
| After an import, peers not counted | 8.2 | 8.5 | 8.6 | 9.2 |
| The same, counted | 8.0 | 8.1 | 8.1 | 8.2 |
| With a tenth more servers added, not counted | 11.4 | 13.3 | 16.3 | 18.0 |
| The same, counted | 9.6 | 9.5 | 10.6 | 11.3 |

So the score now charges each server for every peer past seven. Fewer would spare a restart nothing, and would cost a repair its senders. A cluster of up to eight servers is planned as before. One run each:

| A peer's weight | `ScaleTest`, 24 / 400 | Model with servers added, 24 / 400 | Its fullest server among 400 |
|---|---|---|---|
| 0 | 8.14 / 10.03, +23% | 11.4 / 16.3 | 1.13 |
| 0.003 | 8.14 / 9.51, +17% | 10.4 / 12.1 | 1.14 |
| **0.01** | 8.05 / 9.01, +12% | 9.6 / 10.6 | 1.16 |
| 0.03 | Not run | 8.7 / 9.4 | 1.16 |

The lightest weight that leaves room was chosen. What it costs, in the model with 400 servers:

| | Not counted | Counted |
|---|---|---|
| 30 cities, seeds 1 to 3: servers that search for 1 km | 1.33, 1.45, 1.53 | 1.33, 1.45, 1.53 |
| The busiest server there | 2.02, 2.10, 2.00 | 1.93, 2.11, 1.99 |
| Rounds until the layout there has settled | 71, 71, 78 | **96, 92**, 78 |
| 600 cities: rounds to repair a lost server, mean of eight | 16.4 | 16.3 |
| The same after servers were added | 12.8 | 13.0 |

The model's copies are instant, so those rounds show only how many copies the planner can order at once. A cluster that the old score had laid out and enlarged copies 2% of its ground once, when the new score takes over.

Peers are priced, not capped. Repairs and crowds choose servers without counting them. A test on the four small cities of `PlannerTest`, with 30 and 150 servers and a tenth
added to each, was meant to hold the growth of mean peers under a fifth. It **failed both ways**, with 8.7 to 11.5 before and 8.4 to 10.6 after, and was not kept. Probably, where more servers share one city, searches gain enough to pay for more peers. That was not checked.
It has since been written again, as an expected failure. With a million items a server, it gives 10.2 to 13.4.

## 400 servers and 37,000 ranges

`sim/simulate scale 400 31000 10` takes 40 minutes and a heap of 15 GB, of which gossip is half. This is one run on a crowded machine, stopped before its barrier and its check of the history, so its answers were not checked. From "under load" on there were 800 moves and 800 searches a second, and none failed.
The leader's cores include the planner's thread, which is 63% of the control work.

| Phase | Seconds | Leader's cores | Its longest task, ms | The map's gossip for each running server, kB/s | Messages of pair reports a second, in all |
|---|---|---|---|---|---|
| All restart, until serving | 4.4 | 0.62 | 12 | 6,200 | 8,500 |
| Idle | 10 | 0.37 | 11 | 7 | 0 |
| After an import | 10 | 1.10 | 13 | 1,200 | 0 |
| Under load | 10 | 0.82 | 118, once and unexplained | 14 | 0 |
| One loses power | 4 | 0.68 | 11 | 33 | 111 |
| It catches up | under 2 | 0.76 | 11 | 104 | 192 |
| A zone loses power | 20 | 0.62 | 14 | 830 | 7,600 |
| It catches up | under 2 | 1.04 | 11 | 7,500 | 18,000 |
| One is lost, until all ranges are whole | 42 | 0.62 | 14 | 14 | 139 |

Thirty of those 42 s are the wait before a repair. A copy costs one read of 400 ms and few bytes. By calculation 3 GB from four senders at 64 MB/s take about as long.

One wrong guess cost a while: a repair seemed to hang for good with 24 moves under way. The preset homes had been given readers, which no real home has.

## A thousand servers

`sim/simulate scale 1000 5000 10`, one run, stopped after the zone's loss. The servers formed in 14 s, served 8 s after a restart of all, and took 20,000 items into 8,469 ranges. With 2,000 moves and 2,000 searches a second, one server restarted and then
a zone was without power for 20 s. No call failed, and each search found the item that it was aimed at. The control leader used 0.3 of a core.

A tenth of the writes still probed, since a report interval of 2 s leaves the word slightly too old at its end. With the zone down, each live recorder had about 2,000 messages of pair reports a second.

`sim/simulate layout 135 675000000 2` has as many items for each server as the full size. It made 13,044 ranges in 14 s and 5,525 moves, with the fullest server at 1.18 times the mean. Two billion on 400 made 37,257 ranges in 41 s and 30,194 moves, with the fullest at 1.17 and the control leader at 0.45 of a core. That run takes 15 minutes and a heap of 19 GB.

## Two bursts at a zone's loss

Both were found by reading the code, and their gains were not measured.

- **The map.** A server fetched the changes of all ranges from three peers without a pause, and served as many, just as it had its elections to hold. With a whole map it now asks each peer for one page a tick. The bytes are the same, and take 5 s or more.
- **Pair reports.** If three of the ten live recorders were a second late, a server reported to all, and then renewed with all for as long as the zone was down: 70,000 calls a second among 266 servers. Renewals now go only to the sample while that answers.
  The others still hear of every change (`PairReporterTest`).

With both, `sim/simulate scale 150 12000 10` failed no call, and its history was right.

## What still grows

| Cost | At 400 servers |
|---|---|
| Every change of a range reaches every server from three peers. A zone's loss changes every ground range. | 17 MB for each server |
| While a zone is down, every server renews its pair report with each live recorder once a second. | About 750 messages a second for each of ten servers that also hold data |
| The quorum's gossip lists all servers. | 27 kB/s for each server |
| A new gossip peer, and a new client, take the whole map. | 5 MB each time |
| A server has a link to each that it has written to in the last minute or two. An idle link costs a TCP keep-alive every 15 s, and nothing else. | Up to 400 links |
