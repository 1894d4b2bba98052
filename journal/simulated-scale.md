# A thousand servers in the simulator

`sim/simulate scale 1000 19000 10000` on 5bb2b84, with a 36 GB heap, on one thread of a shared AMD EPYC. It takes half
an hour. With its homes the cluster has 20,001 ranges. Seconds are simulated. CPU is real: all the work of whichever
server leads the control range, with the encoding of its messages but no system calls or collection.

| Phase | Seconds | Messages a second, mean / most | Links, mean / most | Control leader's cores, mean / worst second | MB a server |
|---|---|---|---|---|---|
| All join (1,002 ranges) | 12 | 57 / 4,220 | 29 / 1,747 | 0.38 / 1.64 | 1.4 |
| All restart, until serving | 2 | 179 / 3,715 | 29 / 1,148 | 0.58 / 0.61 | 17.7 |
| After the restart | 10 | 101 / 2,133 | 30 / 1,337 | 0.29 / 0.36 | 17.8 |
| 76,000 puts | 2 | 291 / 2,296 | 174 / 1,393 | 0.26 / 0.35 | 16.8 |
| After them | 10 | 97 / 2,150 | 174 / 1,393 | 0.19 / 0.24 | 16.7 |
| 10,000 clients start | 5 | 127 / 2,138 | 174 / 1,393 | 0.28 / 0.31 | 16.7 |
| One zone of three loses power | 20 | 86 / 1,631 | 176 / 1,574 | 0.33 / 0.56 | |

All 76,000 puts were saved, and 40 searches, half of them with the zone down, were right. The zone's replicas are not
replaced in those 20 s.

At 60 servers with as many ranges each, a server sends 86 messages a second and has 23 links after the restart. So the
mean server's cost is flat. What grows:

- The busiest server's messages and links grow with the number of servers, since all report to the control leader.
- Every server holds the whole map, about 750 bytes a range, and hears each change from three peers.
- A home's leader opens a link to each ground leader that it writes to, and keeps it. Under long uniform load that is
  one link each way between every pair of servers.

The aim of half a core is met on average but for the restart of all, and missed in the worst second of that, of the join
and of the zone's loss. In the join the leader was also a seed and the source of every first replica, in a cold JVM; the
controller's own code was a small part of the profile. Clients start a hundred at a time, since each holds the whole
map; what they cost the seed servers was not measured.

## What failed

The first version had the planner lay out 20,000 ranges from one. Every step of every range then reaches a thousand
maps, which took over half an hour, with the leader at 0.39 of a core. The scenario waited for the cluster to settle
before it imported; the layout expired first, and its empty ranges were merged back. So the ground is now written
straight onto the disks, and a layout of this size, followed by its import, is untested.
