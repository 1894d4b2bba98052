# Repair and the room on disks

## The problem

Two outages, each shown on real processes with small disks:

| Event | What happened |
|---|---|
| Three of a zone's four servers die | Repair copied every range onto the survivor (82 of 82), or filled its disk. It was still full 90 s after the others returned. |
| One disk of nine fills, and 50 s later one in another zone | No replica left the first. With the second, 17 to 38% of writes were refused, and 9 to 16% still were after three empty servers had joined. |

So a full server did more harm than a dead one, which is replaced after 30 s. Both have one cause: the planner knew one bit about a disk, "full", and it came too
late to stop a copy and led to no action.

## The rule

A disk has four states, and the planner treats each by what it can still do (`ClusterState.Room`):

| State | Takes replicas | Leads | Keeps replicas |
|---|---|---|---|
| Room to spare | yes | yes | yes |
| Tight | no | yes | yes |
| Full | no | no | yes |
| Full for `repair.after-ms` | no | no | only those that no other server can take |

Apart from that, a zone counts as out while more of its servers are silent than up. Servers that have been silent for over `repair.zone-after-ms` count on
neither side. Otherwise a zone with some long-dead, undrained servers would wait half an hour for every single death.

## What was weighed

None of these was built; they lost by argument.

| Option | Why not |
|---|---|
| Report free bytes, and let the planner do the sums | The planner knows a range's logical bytes, not what it takes on a disk between sweeps (1 to 2.3 times that). A goal that its server could not fit would also stay for good. The server's own verdict needs no model. |
| Tight at half of the disk, which leaves room for any sweep | A cluster whose disks are 55% full would never repair. A lost replica is worse than a sweep that waits. The limit is about 80% on a large disk, a little below the 85% at which Elasticsearch stops allocating. |
| A limit on a server's share, such as twice the mean | It would stop a repair that fits, and allow one that does not. |
| Empty one full server at a time | Meant to stop a cascade, in which each emptied server fills the next. The tight state ends that by itself, and two full servers of one range are the urgent case. |
| Wipe and restart a full server that holds nothing | Meander deletes no folder by itself. Such a server harms nothing, and the manual gives the step. |

The margin between tight and full is the reserve, 512 MiB, plus a quarter of the rows. A server receives at most about six ranges of 64 MiB at once, so the copies under way fit.
A server that was emptied and gets room again is refilled only until it is tight, so the two rules cannot take turns.

## A wrong guess

The first test counted a tight server's replicas, and failed with 11 against 8. Nothing had been copied to it: with a server fewer, ranges had split. The test now compares keys.

## Results

With each rule taken out, nine cases of `PlannerTest`, `EvacuationScenarioTest` and `FullFollowerScenarioTest` fail. The last was an expected failure: a replica below half of its reserve
never caught up. It is now replaced like any other on a full server.

On real processes, one run each: with three of a zone's four servers dead, nothing moved and no call failed. With two disks of nine filled 50 s apart, both servers ended with no replicas,
and none of the 1,500 writes of the last 15 s was refused.
