# Why the stadium failed on two cores, and spread over all servers

## The problem

In [the third run on 24 machines](full-size-run.md#the-third-24-machines) of two cores, 18,020 calls failed, and the crowd ended on 22 servers. We set the map, polled every 5 s, beside the servers' logs and
their processors' figures.

## The failed searches were not the crowd's

The guess had been that a server kept too much of the crowd. But the only server that logged refused searches had 10,000 of the crowd's steps a second then, and had carried 27,000 with no failed search.

The crowd's first three servers also share 145 calm ranges, the busiest downtown. All three stepped aside as stragglers within 4 s. The last found nobody to take its leads, kept them, and **took the
leases of the other two**. For 20 s it answered all searches of that ground alone, with 67,000 segments a second for its usual 25,000. The refusals that the loads recorded name those three servers.

The cure is in the rule for stragglers: only one server of a range steps aside at a time (745c741e).

## The spreading

A server keeps a crowd of under a fifth of a core, but one that was "full" halved a crowd of a tenth. A server counts as full for 20 s after it has straggled, or while a crowd's entries take 50 ms. With a cycle of the collector
every 12 s, each lasting 2 s, and hosts that take time in spells, every server is full now and then. So in the end each crowd was halved down to the lower limit. That rule is deleted.

The price: a server that stays slow keeps up to 20,000 steps a second. Its range goes on with the other two, and it steps aside if it is slow enough.

## How few servers could carry it

These are rough. The cost of a step is the slope of machines' busy time against their steps, which was 1 to 28 µs in single polls, and 14 to 28 in the last six.

| | |
|---|---|
| Steps of 32,000 writes a second, in a dozen pieces | 60,000 a second |
| On three replicas, at 17 µs with the tunnel | 3.1 cores |
| Each machine's other work: calm calls and the crowd's homes | 1.2 cores |
| Taken by a mean host | 0.17 cores |
| Left of two cores; if 15% is to stay free | 0.63; 0.33 cores |
| Servers needed, in groups of three | **6; 12** |

Six would be full, with nothing for a copy. Twelve are four groups, so a search of the whole crowd asks four servers and four witnesses, and more for the ground around it. **The aim of 7 is out of reach on these machines.**

## The model

`sim/simulate surge SEED 24 32000 360 SECONDS two-cores` lets a server's threads share two cores with a collector that runs for 2.5 s in 12. Hosts take a share that changes every 0.4 s, and most from the crowd's first three servers.
**It shows the spreading, but not the failures:** no row below failed a call. Its searches cost too little, and its moves take 1 to 3 s where the real ones took 5 to 10. Each row is one run.

| Seed; built in | Rules | Servers of the crowd | Asked for 1 km, p99 | Moves; the last, s after the height | Searches there, p99 ms |
|---|---|---|---|---|---|
| 1; 30 s | As in the real run | 18 | 13 | 22; 6 | 110 |
| | One straggler at a time | 21 | 15 | 21; 22, and still moving | 19 |
| | And no lower limit for a full server | 12 | 9 | 13; 1 | 16 |
| 2; 10 s | As in the real run | 18 | 13 | 25; 12 | 17 |
| | Both changes | 12 | 10 | 21; 7 | 15 |

A milder model (acf6f974) gave 14 servers with the lower limit, and 12 without. `half-core light`, built in 10 s, fails no call without it, and ends on 14 servers.

## What was tried and taken back

| Tried | What we saw |
|---|---|
| A straggler keeps its lease unless the other voters make a prompt majority (9bc3c249) | Two slowed servers of a range left it more than one reader. With one straggler at a time the case no longer arises, unless a second server is dead. |
| A crowd's writes may always wait 1.5 s, and not only during a move (9207c40f) | At three times the capacity, saved writes took 9.9 s at p99, where `GoodputScenarioTest` allows 2. With a wait of 2 s, goodput fell under that test's 90%. |

## What is left

- No queue refuses a write for 8 s after a server begins to straggle. In the real run that was nearly always so. With fewer stragglers, a slow spell may now refuse writes that it then let wait.
- A half's three replicas still move one after another: 15 to 25 s on the real machines. Moving them at once needs several learners in one descriptor.
- If a taker straggles in mid-move, the rest of the move is forgotten, and one server keeps both halves. The real map shows several such groups.
- Writes at the stadium wait for up to two rests of 150 ms. That is the price of fewer packets.
