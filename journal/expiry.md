# Expiry that is never early

## The problem

0.4.0 took the time from most servers' wall clocks, and logged their leaps against the monotonic clocks. Ten files in [bugs](bugs/README.md)
each added a rule to that, and three ways to delete early were left: clocks that leap while all machines reboot, a majority that is
paused with its clocks and written to before it hears of anyone else, and small leaps beside restarts. The first cannot be told from a long
outage. So "time passes while the cluster is down" and "never early" cannot both hold, and we kept the one whose failure can be repaired.

The simulator had never looked for early expiry: it let any item with a short time to live be missing at any moment.

## Options

None of the first five was built. Each failed on paper.

| The time is | Why not |
|---|---|
| One clock for the cluster, which every message raises to the sender's | A paused majority counts a deadline from a stale reading, and then hears a server that has run on: early by the pause. It also runs at the rate of the fastest clock. |
| One clock, kept by the control range | A paused machine cannot know that its copy is stale without asking, so every write would ask. |
| One clock, which follows the slowest home | Safe, but one home that was off for a day makes every item a day late. |
| A counter in each home's log, which a replica carries on from when it applied the last entry | Safe, but every late apply loses time. A restart replays the log, and so loses the whole downtime unless each entry's time of receipt is saved. The leader's clock alone sets the rate. |
| That counter beside the wall-clock deadline, both in each row | It changes the rows' format, and keeps all the handling of leaps for the time left. |
| **A clock for each voter, in the home's log** | Chosen. |

The step that made it simple was to log the *voters' own* uptimes, with their boots. Then nothing depends on when an entry is applied, followers
do nothing, and a new leader, a split or a replay of the log loses no time. Safety is the intersection of two majorities, and the median gives the
rate. The round trip that reads the clocks replaces the one that a write with a time to live already made.

## Two times

Homes' times drift apart, and each loses its own outages. But a search reads deadlines from the ground, and cannot ask each item's home. So the
ground keeps them in a time that all servers share, and the home logs the skew. That shared time is now only the median of the servers' copies.

It can be stale at a write, in just the case that was early before. The item is then safe, but shows too little time left, and a backup
would make that true. Nothing on the ground tells such an item from an older one. So the home remembers by how much its skew has leapt, for as
long as any deadline from before is pending, and exports and recoveries count from the least skew. They err late.

## The repair

Advancing a home's time by the outage would make everything that was written since go early. So `meander expire` works on items, by
version, through the ordinary client.

At first it took the operator's word. But stopping the servers looks like an outage to an operator, and that time has been counted: the command then deleted
items that were not due. Times in the wrong zone did the same, and so did clocks that came up behind, which give new items the versions of old ones. One check ends all three:
each server reports when its machine came on, by the slower of its wall and version clocks, and that must be after the outage. The price is that a machine
which has been on all along, and has since taken a server, blocks the command.

## What went wrong

| Guess | What showed |
|---|---|
| The median of the copies has the middle clock's rate. | The leader carries each reading forward by its own clock, and the servers followed it to within 20 ms. With the leader 4.5% off, the time left was wrong by 45 s after 1,700 s. A copy is now left alone within the error that the leader can have added, 75 ms in a small cluster. |
| Looking at the clocks every 10 s is enough. | Reboots of one machine after another, 4 s apart, lost time: the last one had no clock yet when the next went. A home now looks every second while a voter is silent. |
| A margin of 1 s will do. | Two older scenarios failed, since clocks that gain 2.4% are 2.4 s early after 100 s. It is 2 s, as before. |
| A revived home can simply stop its clocks. | That made items late after every recovery, though only disks had been replaced. A clock is now read through any server in the same boot, and the home goes back only by what the shared time has lost. |
| The new design is smaller. | It is not. `WallClock`, `SavedTime`, `Leaps`, `Pauses` and `ClockSurvey` had 753 lines. What replaces them has about 890: 590 for the homes' time, and 300 for the shared one. It has three rules in place of a rule for each case. |

## Measured

Three real servers on three shared cores, with five puts a second that lived for 4, 15 or 50 s, and the margin still at 1 s:

| Run | Items | Failed puts | Gone after they were due | Error of `ttl_s` |
|---|---|---|---|---|
| A roll from 0.4.0, and `upgrade` | 348 | 0 | 1.1 to 2.5 s | −0.2 to 0.3 s |
| A full stop from 0.3.0, and `upgrade` | 146 | 13, during the stop | 1.2 s to 8.3 s, the most for those that fell due during the stop | −0.2 to 0.3 s |

An import of 200,000 items with `ttl_s` on those cores took 12.4 s and then 6.6 s, against 10.8 s and 7.0 s with 0.4.0. The last was gone 5 s after it
was due, against 3 s. That is one run of each, on a busy machine.

The simulator now holds each item to its whole time to live. The old design passed 600 seeds of that, since only one wall clock leapt at a time.
Once all could leap together, also during a blackout, it failed 3 seeds of 300, and the new one none of 600.

A second search, for lateness, ran 30 simulated clusters of 3 to 6 servers through 270 s of random kills, pauses, partitions, splits, leaps of the wall clocks, and
moves, new disks or reboots. No item went early, and no export gave one over 0.1 s too little. In the 18 without reboots the last item went 2.3 to 3.9 s after its write's start plus its time to live.
In three that were traced, setting the clocks anew lost under 0.1 s each time. On real servers, a roll from 0.4.0 and a stop of 15 s each kept the time left to within 0.2 s, also for 100 years.

An idle home with expiring items logs one entry and makes two calls every 10 s. With 6,250 homes on 400 servers that is 1.6 entries a second for each leader's server.
This follows from the count in one simulated home, and was not run at that size.

## Left

- Uptimes and wall clocks that all gain alike make an item early. No machine can see that. Two fast clocks [did so too](bugs/two-fast-clocks-expired-items-early.md), while the median gave the rate.
- Deadlines that 0.3.0 stored have only wall clocks to go by, once, at the first start.
- A deadline that was written to the ground by a stale shared time, and whose home is then lost with every copy that knew of the leap, is taken as it stands. `HomeTimeScenarioTest` shows that.

## Many at once

A delete costs about as much as a put: 200,000 items that fell due together were gone after 6 to 11 s, on three servers that shared four
cores. A server runs up to 8,192 of these deletes at a time. Where writes wait over 125 ms it keeps just ahead of the clients' rate, and so
takes up to half of an overloaded range. These deletes count towards no split or move.

A write with `ttl_s` takes one more round trip between the servers of its home. It needs no other range, except in the first seconds of a
new cluster. A home that has items with `ttl_s` and no writes logs one entry every 10 s.
