# A failing server should cost writes time, and little of it

## The problem

Three servers at 60% of their ceiling refused 86,000 writes while one was slowed, and thousands when one was frozen or killed. On a busy machine we saw it again: 48,748 of some
240,000 writes, all `writes_ground_behind`. And writes waited 2.25 s for a dead server, where 1.5 s was wanted.

## Why writes were refused

An entry is complete only when every reader has applied it, so a server with a quarter of its processor sets the pace of all three. A reader loses its lease when it is 600 ms
behind. But [admission](admission.md) holds a queue at 500 ms. **It refused exactly enough writes to keep the slow server a reader.** That server also kept a third of the leads.

| Who steps aside | |
|---|---|
| A reader that trails the other two | By reasoning: under plain overload the whole queue stands at whichever server is a little slower, so the leads would go round for ever. |
| One that trails while its peers have time to spare | By reasoning: a loop is 80% busy at half of its capacity, since its batches shrink. |
| One whose ticks are late while its loop is not busy | Built. In the simulator, overloaded servers that work in lumps looked starved, and goodput fell to 39% and 19% in two seeds of six. |
| **One whose loop, in one pass, had work and no processor** (`Starvation`) | Kept. A loop with a task never sleeps, so the time less its processor time is exact. No leader changed in eight overloaded runs. |

Real processes added two rules. A straggler without leads looked well and came back within 1.5 to 4 s, so it now stays aside for 4 s. And on a machine that starved six servers, five
became stragglers, as the others waited between passes and not in them. Peers whose ticks are all late are now no measure.

Stepping aside takes 2 s, most of it the lease, and a death leaves a burst behind it. So for 8 s after either, a queue refuses nothing for being late. Without an exception for queues
that were overloaded already, that let in seconds of work at three times capacity.

This also showed a hole in admission. An overloaded queue that emptied for a moment took its next wait for a stall, and admitted everything. Closing it took the p99 of saved
writes at three times capacity from 1.1-4.2 s (six seeds) to 1.0-1.3 s (eight).

Three runs at 108,000 operations a second on an idle machine then refused no write (a54055a). In one, the load's client refused 184,000 queries that its threads could not start.

## A shorter wait for a dead server

Writes wait for the dead server's lease, times 1.05 for drift. The survivors' leases are as long, and must outlast the election, or searches wait. So the election must end sooner
without beginning sooner.

| Option | |
|---|---|
| `lease.ms=1200` and 6 election ticks | 1.35 s, but nine times the readers dropped when starved ([before](write-cost.md)). |
| Take a refused connection for a death | No proof behind a proxy or a firewall, and no help for a frozen server. Not built. |
| Followers extend each other's leases while their leader is silent | It keeps long leases, but is a new protocol in the most delicate place. Not built. |
| **A lease of 1,350 ms, and the slack taken out of the rest** | Kept. |

The slack was in five places:

- Followers waited 10 to 15 ticks at random. Their ticks are out of step anyway, so the first attempt now comes at 10 or 11. A server that has been late gets 3 ticks more than before.
- An idle server held an echo for up to a beat, which came off its peer's lease. Two servers now take turns, with no more batches.
- A leader's last batches to its two followers can be two ticks apart, and in 17 of 300 seeds one lease ended up to 53 ms before the election. A voter now gives up its leader a tick sooner: 0 of 300.
- Grants ran out only on ticks. The last one now has a timer.
- A reader was dropped with its lease. Nothing waits for a reader without a grant, so it stays listed for the 2.1 s that it had.

The longest write in those 300 seeds took 1,494 ms. On real processes at 1,000 operations a second, on an overloaded machine, it took 1,516, 1,483 and 1,483 ms. At 108,000 it takes 1.7 s: we take the rest for the backlog.

### Starved

In the simulator, six servers each stall again and again, for half of the time, with log-normal lengths. Eight seeds of 60 s each, before and after. The dropped readers include the planner's moves.

| Median stall | Elections | Readers dropped | Failed calls | Searches over 1 s |
|---|---|---|---|---|
| 60 ms | 1, 3 | 468, 329 | 0, 0 | 0, 0 |
| 120 ms | 5, 1 | 344, 435 | 2, 0 | 5, 7 |
| 250 ms | 16, 13 | 445, 419 | 48, 33 | 55, **174** |

Six real servers shared a core with 40 busy loops for 35 s, on a machine that was overloaded besides. One run a row. New leaders include those by handover.

| | New leaders | Stragglers | Readers dropped | Failed calls of 10,500 |
|---|---|---|---|---|
| Before | 4 | | 0 | 2,787; 1,064 in another run |
| Before the rule on late peers | not counted | 5 | 38 | 6,928 |
| Now | 9 | 1 | 7 | 1,509 |
| Now, with `lease.ms=2000` | 40 | 7 | 16 | 1,807 |

So the shorter lease is not what moves leaders there; stragglers are. **A machine that starves all its servers can still make one step aside.** Asking for a second of evidence would lessen that, but [refuses writes](bulk-inserts.md#on-machines-of-two-cores).

On 24 machines of two cores, servers starved themselves. Those that held a crowd stepped aside six or seven times each, while their own process had 0.8 to 1.1 cores and the network's tunnel most of the rest. The crowd went along with the leads.
So a pass now counts only if the loop got under a third of it. The third comes from those figures: the loop is about 60% of the process. In one run of four real servers, a server still stepped aside beside 3, 6 or 24 busy loops on its two cores,
and when stopped for 30 ms of every 40. What the rule gains under a crowd has not been measured by itself.
