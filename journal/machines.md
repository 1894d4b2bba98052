# Placement by machines and cores

## The problem

The planner took every server for one equal core on a machine of its own. With query threads that is wrong three ways:

- In the model, 60 servers of 2 and 8 cores got equal shares, so the busiest core carried 2.99 times the mean.
- Without zones, 1.7% of the ranges had two replicas on one machine (machines with one and with four servers). That is few only because
  the layout draws a range's replicas from different thirds of the list of names. Each of them loses its majority with one machine.
- A range split at 100 ms of search a second on each replica, which is 2% of six query threads. Its pieces were then spread, and searches
  of the crowd asked several servers for no gain.

## What was built

Each report names the machine (the kernel's boot id, which the leases already used), the machine's cores, and those that the server may use.
Both counts are needed: 16 containers with a quota of 2 on 32 cores have 2 each, and 16 plain processes that each see 32 also have 2 each.
None of it is replicated, as a new leader hears it with the first reports, and a server that has not reported is neither given ranges nor relieved.

- **Crowding** is one number: 10 for each replica in the same zone, 1 for each on the same machine. Every rule that compared zones compares
  that, so a local cluster, where all choices are equally crowded, behaves as before. Repair used to try only the most crowded replica. It now tries
  each, since of two that share a machine one may be the only server of its zone.
- **Shares** rise together in proportion to cores until a server, a machine or a zone holds all the copies it may. This replaced a formula for zones alone.
- **The score** measures a server's excess against its own size, and multiplies the cost by that size. Without the first, a band of 15% of a mean
  server is 38% of a small one. Without the second, equal relative excess is not the minimum.
- **Limits of heat** rise by half a core for each core past two, for searches only. The reply to a report tells a server its cores, since it
  cannot see its neighbours. The leader judges by its own; the planner orders a split if a smaller follower is short.
- **Speed** divided all of a server's work by its loop's busy time. With searches on other threads every server would have looked fast, so
  searches now count by one thread's part.

## Figures

`bench placement --servers 60 --items 200000000`, seed 1, after an hour of traffic. Load is for each core, against the mean. `--blind` hides the hardware
from the same planner, and so gives equal shares.

| Machines | Fullest | Busiest | Two on a machine | 20 km: servers, mean / p99 | Copied for 10% more servers |
|---|---|---|---|---|---|
| 1 core, blind or not | 1.07 | 1.19 | 0% | 1.02 / 2 | 11.1% |
| 8 cores | 1.07 | 1.19 | 0% | 1.02 / 2 | 11.1% |
| 2 and 8, blind | 2.67 | 2.99 | 0% | 1.02 / 2 | 11.1% |
| 2 and 8 | 1.08 | 1.25 | 0% | 1.01 / 1 | 11.1% |
| 2, 4 and 8 | 1.08 | 1.21 | 0% | 1.01 / 1 | 12.8% |
| 8 cores with 1 or 4 servers, no zones, blind | 1.70 | 1.92 | 1.7% | 1.01 / 1 | 10.3% |
| The same, seen | 1.09 | 1.19 | 0% | 1.01 / 2 | 18.0% |

The last row copies more because its new servers bring more than their number of cores. Searches of 1 km touch 1.00 servers in every row.

Six real servers on one machine, each zone with one of `threads=1` and one of `threads=3`, loaded 150,000 items. The small ones held 22 to 23% of their
zone's copy, for a fair 25%.

In `PlannerTest`, 2 s of search a second on one spot splits and spreads on servers of 2 cores and stays whole on three servers of 8. At 12 s it
spreads there too.

## Options reasoned away, not measured

- **A machine as a zone.** It needs no new rule, but a silent zone is waited for for half an hour, and machines would be ignored inside real zones.
- **Equal data, and only work by cores.** Calm work follows the data, so the two terms of the score would pull against each other for good.
- **Shares by all cores.** A range brings its writes, which one loop orders and at most four threads apply; the fourth comes at 8 cores. A server
  of 32 cores beside one of 2 would get 16 times the writes. So shares stop at 8, which wastes cores on a mixed cluster that only reads.
- **Limits in plain proportion to cores.** The limit on one core is a tenth of it, because that core also writes. A tenth of eight cores is not short.
- **One `busy-ms` for any mix.** At the value for searches, 32,000 writes a second would have been a quarter of a busy server, and hardly spread.

## What is not known

The factors (half a core, shares up to 8) are arithmetic from the planner's estimates of cost. No mixed cluster of real machines has run them.
The simulator's machines each count as one core with one server, so its seeds show only that nothing else changed.

Two wrong guesses. `busy-ms` first grew by four settings a core, worked out from the tests' 50 ms where the default is 100: a server would have been
busy only when full. And of three servers with 2, 2 and 8 cores, the large one should lead two thirds. It leads 51%, because the band that keeps leaders
from flapping lets the others stay 40% above their share.
