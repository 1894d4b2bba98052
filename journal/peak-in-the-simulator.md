# The peak of 400 servers, in the simulator

## The problem

[The last run of 400 machines](full-size-run.md#the-run-1) failed calls for ten seconds after a zone's cut, and for fifteen after its restart. Nobody had traced that, and a run costs 900 core-hours.
The simulator's large scenes had neither the real build's costs nor its hosts. So we wanted a model that fails as the machines did, before asking them again.

## The model

`sim/simulate peak SEED SERVERS CLIENTS THINNING SCENE...` (`Peak`, `RentedMachine`). A machine has three cores. Its prices come from [24 real ones](where-the-time-goes.md).

| At the peak, shares of a core | Real | Model |
|---|---|---|
| The loop | 0.29 | 0.25 |
| Queries | 0.14 | 0.13 |
| The tunnel | 0.6 | 0.52 |

Work costs less as a thread gets busier, down to half. It costs four times as much at a start, which fades over 18 CPU-seconds while compilers take 0.6 cores. Hosts take a tenth, and half from one machine in 25.
A restarted server loads its ranges in about 12 s, where real ones with 15 million copies took 40.

One thread simulates a few thousand calls a second, not 380,000. So **one call, one range and one client stand for 25**, and their messages cost 25 times as much. What a server sends by the second keeps its price.
Servers are then as busy as real ones, but calls take longer, and messages that real servers would pack together do not meet.

Our mistakes in building it:

- **We first did not thin the clients.** With 108 of them, each made so few calls that no window ever bound, and every link was stale and had to be probed. That is a true model of 2,700 clients, and [fails more](#with-2700-clients).
- The bytes of gossip about servers were multiplied too, and a ping cost as much as a search.
- With fewer homes than servers, the planner split all of them during the scene.
- **A crowd cannot be thinned.** Homes gather its writes once they come faster than a round trip, and the planner prices its writes by their number. At 400 servers the thinned stadium failed 22,779 of 456,000 calls, and its three servers never
  got rid of it. We took the scene out, and do not know how much of that is real. `sim/simulate surge` has the true rates, but is too slow for 400 servers here.

## Why calls failed after a zone's cut

The first run of 48 servers failed as the machines had: "no majority", with the same few servers named again and again. Each was a starved one.

1. With a zone away, the starved server is the only follower or the only witness of all its ranges. Its packets rise by half, and fill its tunnel.
2. No window bounded them. A witness's pings pass none, and neither do the batches between servers. The gate sees nothing, since the queue is in the network.
3. Its round trips pass a second, so leases end and no election does.
4. Clients retry, and each retry pings the witness again. That keeps the queue full until the zone returns.
5. Meanwhile it stepped aside, although [nobody was to do so](stragglers.md#a-return-when-a-zone-goes) while a zone is away. That rule counted every server that was in touch, and so the ten prompt recorders of pair reports. The lost zone was then under a quarter of them.

### The rules

| | Rule | Where |
|---|---|---|
| A | A witness that takes over 20 ms gets one ping at a time, which all the reads since the last one share | `Witnesses` |
| B | Once a round trip between two servers takes 40 ms, they send three batches in each | `Peer.waitNanos` |
| C | A read that has been refused calls its witness only for an answer | `GroundRead` |
| D | A straggler is judged against its fellow voters alone | `Peers` |

A and B are one idea: the further behind a server is, the fewer packets it gets for the same work.

24 servers, three of which lose 55% of their time, with 24 clients and a thinning of 10. A zone is cut off for 12 s, in which there are 27,360 calls. One seed.

| | Failed | Search p99, ms | Write p99, ms |
|---|---|---|---|
| Before | 810 | 8,575 | 9,087 |
| A alone | 0 | 117 | 1,375 |
| B alone | 0 | 261 | 2,447 |
| Both | 0 | 62 | 1,335 |

A also ended a known issue by itself: a client whose network is full sends under a tenth more messages for a search than a prompt one (`LateSearchCostTest`).

D changed nothing among 24 servers, where few stepped aside. Among 400 it took the cut's failures from 79 to 14, on one seed.

### With 2,700 clients

The same three of 24 lose half of their time, with 108 clients and a thinning of 25. Failed calls of 10,944, for five seeds. All rows have A and B.

| | |
|---|---|
| Nothing more | 573, 10, 0, 0, 0 |
| **C** | 0, 0, 0, 0, 0 |
| C, and a late server that has refused a call gets no retry for eight round trips | 0, 0, 0, 0, 6 |
| Those two, and no probe while a witness's ping is on its way | 0, 565, 0, 0, 0 |

The last two gained nothing that five seeds can show, and were reverted. The 565 say that the collapse is still within reach. Each client sends a late server a ping or two for each round trip whatever we do, and thousands of clients fill it with those.

## 400 servers

`peak 1 400 12 25`, which stands for 300 clients. The peak is 15,200 calls a second. One seed a cell, with rules A to C unless it says otherwise.

| Scene | Seconds | Failed | The last failure | Search p99, ms | Write p99, ms |
|---|---|---|---|---|---|
| Servers and clients start cold into the peak | 30 | 25,422 | Made in second 13 | 9,599 | 9,791 |
| The 10 s after that | 10 | 0 | | 16 | 129 |
| After a pause of all for 8 s | 5 | 132 | In second 4 | 1,599 | 2,991 |
| The 7 s after that | 7 | 0 | | 16 | 153 |
| A machine loses power, and returns | 20 | 0 | | 20 | 175 |
| A zone is cut off | 12 | 79; with D, 14 | In second 9; 5 | 152; 104 | 2,191; 1,975 |
| It is back | 12 | 0 | | 27 | 391 |
| A zone is killed | 5 | 14; on a later build, 25 | | 190 | 2,607 |
| It starts, cold | 25 | 1; 12 | In second 0; 10 | 31 | 707 |
| Held steps to 1.5, 2, 2.5 and 3 times the peak | 5 each | 0 | | 18 to 22 | 214 to 250 |

The later build had the [outlines](#gossip-of-the-map), and not D. The failures that we looked at were all in ranges with a starved server.

With 2,700 clients, before the rules and with dearer gossip about servers, a zone's restart failed 13,147 calls and the pause still failed 50 a second after 12 s. With A and B the cut failed 6,137, and the cold start failed calls
for 39 s. Those clients went without routes for most of that time, and we did not find out why.

## What 400 real servers then did

[That run](full-size-run.md) had all four rules. We read its logs and each machine's processor times. **The model named the cause of the cut's failures, and had a tenth or less of their number:** 0.54% of the calls in 55 s, against 0.04% in 12 s without D and 0.008% with it.
The real hosts took up to 72% of a machine, and two servers shared each. The model's take half, from one server.

**The cut** began in second 122. It failed about 7,000 calls a second for 10 s, 2,000 for the next 8, and a few hundred until it ended.

- The failures were spread evenly over the load machines, so their cause was at the servers.
- Of the 266 servers outside the zone, 19 logged a range without a leader, 1,449 times in all. Only one stepped aside, so rule D held.
- Seven of the 19 have 1,264 of those lines. Two are the servers of the machine that lost 72% to its host, and three share ranges with them. The other two share ranges with a machine that lost 35% over the cut's first 12 seconds, and up to 64%.
- Their ranges had leaders again by second 140, while the zone was still away. In the model without the rules, such ranges stayed out until it returned.

So with a zone away, a range is only as well as the worse of its two remaining machines. Fewer packets did not save one that had 1.4 cores left for two servers and their tunnel. Nothing moves replicas off such a machine while a zone is away.
We did not trace the calls that were refused as overloaded, over a quarter of the failures. The logs do not name their servers.

**The pause** lasted from second 90 to 98 or 99. The servers came out of it well: only two logged a range without a leader.

| Second in which calls were made | 99 | 100 | 101 | 102 | 103 | 104 | 105 | 106 | 109 |
|---|---|---|---|---|---|---|---|---|---|
| Failed | 14,874 | 18,731 | 17,930 | 14,020 | 12,597 | 8,011 | 3,304 | 936 | 444 |
| Of those, on the worst 20 of 200 load machines | 89% | 84% | 85% | 92% | 95% | 98% | 99% | 99% | 95% |
| Load machines with under 0.3 cores idle | 56 | 158 | 172 | 160 | 147 | 93 | 43 | 18 | 4 |

The median load machine failed nothing from second 103 on. The clients had kept 8 s of calls, and working those off took all their processor time for 5 s. Those with the least to spare failed calls for longer.
Clients also took sound servers for dead then, and servers logged 4,700 relays in 6 s. So a client that is itself late still starts relays.

The model showed none of this. Its clients pay only for messages, and nothing for a call that waits, is planned again or fails. That is what to add next.

## A client's own network

Past capacity, at eight times the peak on 96 servers, the clients' tunnels filled before the servers did. No server reported a wait, so the windows stayed open, and each client's queue grew to 4 s. All servers then seemed dead.
Goodput was 3.2 times the peak, and calls failed for 7 s afterwards. The real load machines had [given first](full-size-run.md#54-load-machines-were-too-few) too. We did not run this scene at 400.

We let a ping's round trip, beyond the least seen, narrow the windows from 80 ms on. 24 servers and three clients, with 7,296 calls a second for 8 s and then 912. One seed.

| | Failed in the overload | Failed after it | Search p99 after it, ms |
|---|---|---|---|
| As it is | 10,437 | 41 | 7,135 |
| With pings | 392 | 0 | 186 |

**It was reverted all the same.** A ping cannot tell whose queue it has met. `RoutingTest` delays every reply by up to 4 s, whatever the load, and all its calls are answered. With pings the windows closed, and calls failed.
A starved host or a longer route would do the same. The next try should narrow only while no server's ping is prompt, and widen again if that has not shortened the round trips. [One like it](cold-clients.md#a-clients-own-network) is now built.

## A lead that bounced

A leader that reaches too few recorders hands over. If the planner was moving its successor off the range, that had to hand over too, and chose the old leader again, eight times a second. A replica now declines a lead that it would only hand back.

## Repair

24 real servers lost a machine with two of them, and so 560 replicas. Seven servers sent 413 copies in the first 68 s, which is about 14 MB a second each, of the 64 that they may. Each had two copies under way, and each copy one piece of 256 KB.
So round trips, disks and the checkpoint that ends a copy set the pace. A server now sends four at once and receives six, pieces grow to 1 MB over a round trip of 8 ms, and the planner starts twice as many.
The gain has not been measured with that much data.

## 1,000 servers

Calm, with a thinning of 50 and 15 clients, beside 24 servers with one. No call failed. These are the last three of five seconds, in percent of a core for the mean server.

| | Loop | Queries | Tunnel, of two cores |
|---|---|---|---|
| 24 | 27, 25, 27 | 12, 13, 12 | 28, 27, 28 |
| 1,000 | 29, 29, 31 | 13, 13, 13 | 29, 29, 30 |

That is 1.08 times, while the planner was still evening out leaders. In the first two seconds it did more of that, and the figure was 1.3. The busiest loop was at 62%, and none stood out as the control range's. The model charges for messages, and not for planning:
[that](simulated-scale.md) was measured earlier.

## Gossip of the map

[Earlier](settling.md#left) we had calculated that sending generations first would save a third of gossip's processor time. We built it: a peer sends six numbers for each changed route, and the next pull asks for those that are still lacking.
A map of 37,000 routes was then pulled from three peers in one thread, four times over.

| | MB | CPU ms, in cold code | Warm |
|---|---|---|---|
| Whole routes | 13.7 | 462 | 252, 271, 280 |
| Outlines first | 7.9 | 547 | 348, 354, 274 |

It saves bytes and no time, since looking a route up and storing it cost more than decoding it. It was reverted. The model prices gossip by the byte, and would have told us the opposite.
A change of every range thus costs a server about 0.3 s of its loop.
