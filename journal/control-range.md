# The control range replicates only the roster

## The problem

Something must know every server and range in order to plan, yet queries, writes, elections and splits must go on
without it, and its leader has half a core for 1,000 servers. A replicated range map would put each of 30,000 ranges'
splits, moves and elections through one Raft log, and still be behind the ranges' own descriptors.

## What was chosen

- **The roster is replicated; the map and the loads are soft.** A new leader has a new epoch, and each server that sees
  it sends its descriptors again. Balancing waits until nearly every range has reported its size; repair does not.
- **The map spreads by pulling deltas from three steady peers**: the next server by id and two random ones. Two others
  were set aside on paper. A tree rooted at the control leader stops with it. A fresh random peer each round costs a
  whole map each round, because positions belong to one feed. With random peers alone, about e^-3 = 5% of the servers
  have nobody pulling from them; the ring closes that gap.
- **Orders name the generation that they were planned for.** Otherwise a repeated "remove one" removes two.
- **Planning runs in slices on the loop**, by estimated cost and not by a clock, so the simulator stays deterministic.

## Membership traps

| Trap | Rule |
|---|---|
| Two live servers with one name evict each other for ever | A name passes to a new disk only after the old one has been silent. The loser is refused. |
| A stray server at a seed address makes healthy servers refuse their folders | Only a cluster whose control range counts two or more servers up is believed, only in the first 30 s, and only if it outnumbers our own among the seeds. |
| All addresses change, so the control range cannot meet to record them | A server raises its own record's revision by 1 and greets the seeds with it. The control range raises revisions by 65,536, so its word still wins. |
| A drained server that is marked gone rebuilds and joins again | It stays "drained" until it has been switched off. |
| Two drains at once each see enough servers left | Proposed drains count. Found by `MembershipScenarioTest`. |

## Cost

`sim/simulate scale`, on one shared machine at a load of 40-60. The figure is the processor time of the server that
leads the control range, for all its work, per simulated second: mean, and worst second.

| Phase | 300 servers, 6,011 ranges (7552fd3) | 1,000 servers, 3,396 ranges (0b60a00) |
|---|---|---|
| All join | 0.24, 0.56 | 0.26, **0.84** |
| Layout | 0.23, 0.48 | 0.30, **0.53** |
| Idle | 0.09, 0.11 | 0.10, 0.14 |
| All restart | 0.15, 0.27 | 0.15, 0.23 |
| A third die | not run | 0.09, 0.26 |

Means are under half a core; the worst seconds of a cold start are not. They include a cold JVM, and the founder's
own work on 1,000 homes. One quadratic cost was found by reading: a newcomer knew only the control range's servers,
so all newcomers pulled whole maps from those three. Since 456aa1c it is introduced to 30 at random.

1,000 servers with 30,000 ranges were not simulated together: each server holds the whole map, and with 6,000 ranges
already took 5-9 MB of one shared heap.
On the model, a settled round over 38,000 ranges takes 90-120 ms. Its slices aim at 1.5 ms, and the longest took 9 ms
in most runs and 30 ms in one. Listing the ranges at the start of a round, and `status`, are not sliced.

The leader has up to two links a server, one for reports and one for orders. Other servers do not.
