# A thousand servers in the simulator

`sim/simulate scale 1000 19000 10000`, on one thread of a shared AMD EPYC, takes 20 minutes and a 10 GB heap
(`SIMULATOR_OPTS='-Xmx10g -Xmn1500m -XX:+UseCompactObjectHeaders'`). With its homes the cluster has 20,000 ranges. Seconds are
simulated. CPU is real: all the work of whichever server leads the control range, with the encoding of its messages but no
system calls or collection.

Before is f69473f. After is 64fc375 with the changes to Raft that followed it, and for the join 76b9500. One run each.

| Phase | Leader's cores, mean / worst second: before | After | Longest task in ms, before / after | Most messages a second sent by one server, before / after |
|---|---|---|---|---|
| All join | 0.17 / 0.39 | 0.10 / 0.44 | 37 / 54 | 3,703 / 956 |
| All restart, until serving | 0.25 / 0.32 | 0.16 / 0.30 | 29 / 5 | 2,924 / 1,613 |
| The 10 s after | 0.18 / 0.26 | 0.15 / 0.25 | 14 / 13 | 2,167 / 609 |
| 76,000 puts | 0.15 / 0.18 | 0.14 / 0.14 | 12 / 4 | 2,328 / 523 |
| The 10 s after | 0.12 / 0.15 | 0.10 / 0.14 | 13 / 4 | 2,095 / 504 |
| 10,000 clients start | out of heap | 0.11 / 0.12 | - / 4 | - / 877 |
| One zone of three loses power | out of heap | 0.17 / 0.36 | - / 7 | - / 658 |

All 76,000 puts were saved, and 40 searches, half of them with the zone down, were right. The zone's replicas are not
replaced in those 20 s. The join runs in a cold JVM, which we take to be the cause of its longest task.

An earlier run of the old code, on the same machine under heavy load and with a private copy of every descriptor in each map,
gave 0.58 cores for the restart and 1.64 for the worst second of the join. **So the aim of half a core was met mostly by measuring
better.** What the changes bought is a quarter of the messages, which this count of CPU leaves nearly free and a real machine does
not, shorter tasks, and a leader that answers no queries. [control-range.md](control-range.md) has the reasons.

To fit the heap, servers share the descriptors that gossip brings them; a server that is being timed decodes its own. A real
server needs about 750 bytes a range, where this run shows 290.

What still grows with the cluster:

- The control range's servers have a link to every server.
- Every server holds the whole map, and hears each change from three peers.
- A home's leader has a link to each ground leader that it writes to, until that has been idle for a minute or two.

Clients start a hundred at a time, since each holds the whole map; what they cost the seed servers was not measured.

## Laying out an import

`sim/simulate layout SERVERS 200000000 0` announces 200 million items in 30 towns, and ends when placement has settled. No items
follow, and simulated servers are never short of CPU, so the times are a lower bound. [slow-control.md](slow-control.md) has runs in which they are, and a layout that no longer waits to settle.

The old planner cut the ground into two pieces a server where it lay, and moved each three times from the same three servers.
Homes went the same way when servers joined. Now a range is cut 16 ways, and a piece is cut again only once it has reached its
place on the chain. The last cuts fall on the chain's borders, so most of their pieces move once or not at all.

| 1,000 servers | Seconds | Moves | Most replicas on one server | Fullest, by the sample | Leader's cores |
|---|---|---|---|---|---|
| Cut, then move (f69473f) | 70 | 6,721 | 1,549 | 1.15 | 0.19 / 0.33 |
| As a tree (64fc375) | 47 | 4,780 | 22 | 1.14 | 0.12 / 0.20 |
| With quicker moves and the new score (76b9500) | 37 | 5,448 | 19 | 1.18 | 0.15 / 0.21 |

At 400 servers, between the last two, it took 16 s and 3,508 moves. The tree itself took 4 s of that; the rest is the balancer
bending borders, and then giving every server a turn to object.

Two traps were found by reading:

- The chain was laid only if every server was up, which is seldom true of a thousand. A silent server's stretch now goes to
  the next one.
- Losing one server of a thousand left one home too many, so all homes were halved twice over to even out their leaders. A
  surplus of under 3% is now left alone.

A layout of this size followed by its import is untested.
