# The control range replicates only the roster and the expected import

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
- **Planning runs on a thread beside the loop** (`Loop.compute`). It first ran on the loop, in slices of estimated cost so that the simulator stayed
  deterministic. That needed a cost for every step, and a round took nearly four times its work, since the loop rested 4 ms after each 1.5. The planner's input
  was immutable already, so the simulator computes a plan at once and delivers it up to 20 ms later. `bench placement --servers 60` gives the same table as before.
- **Five replicas from 128 servers on.** Among hundreds, two servers down at once is ordinary, and without the control range nothing is repaired.
- **The listing of ranges, `status` and the sending of orders** read what the loop changes, so they stay on it, in slices.
- **The expected import is logged**, as its sorted sample: 1.6 MB at most, and gone when the import ends. It first lived in
  the leader's memory, and a run on 148 machines lost it with the leader. Having the client send it again was set aside:
  the client stops asking once it loads, and the empty ranges must not merge for the whole import.
- **Reports slow down with size**, to 500 a second in all. A saturated small machine pays by the packet, and 1,000 servers
  sent 2,000 reports a second, where 950 operations kept one such machine 80% busy. A surge needs prompt reports, so a server with
  over twice the mean work keeps the half-second pace. The bar is relative because an absolute one is passed by every server
  at once when an import or the day's peak begins. The price is that `down` shows after 6 s at 1,000 servers; failover does not
  wait for it.
- **From 128 servers, the control range has its three servers to itself.** That costs 2.3% of the capacity at 128 and 0.3% at
  1,000. Sparing only the leader would move data at every election. It also takes the first ranges of a layout off the founder.
- **Newcomers are told when to ask again**, 3 ms apart. With all the rest in place, a thousand that joined within one second
  still cost 0.56 of a core in it; paced, 0.44.

## Membership traps

| Trap | Rule |
|---|---|
| Two live servers with one name evict each other for ever | A name passes to a new disk only after the old one has been silent. The loser is refused. |
| A stray server at a seed address makes healthy servers refuse their folders | Only a cluster whose control range counts two or more servers up is believed, only in the first 30 s, and only if it outnumbers our own among the seeds. |
| All addresses change, so the control range cannot meet to record them | A server raises its own record's revision by 1 and greets the seeds with it. The control range raises revisions by 65,536, so its word still wins. |
| A drained server that is marked gone rebuilds and joins again | It stays "drained" until it has been switched off. |
| Two drains at once each see enough servers left | Proposed drains count. Found by `MembershipScenarioTest`. |

## Cost

[simulated-scale.md](simulated-scale.md) has the figures. One quadratic cost was found by reading: a newcomer knew only the
control range's servers, so all newcomers pulled whole maps from those three. Since 456aa1c it is introduced to 30 at random.

Not sliced: taking in a layout's sample of 200,000 keys, and encoding a status with its ranges. The longest task during a
layout took 33 ms.

## When an import is over, for a leader that did not see it begin

While an import flows, writes split no range. Once the expected import was logged, a new leader took it up with everything then held as its starting count. A finished
import thus seemed not to have begun, and counted as flowing for 30 s more. The demo restarts its servers right after loading, and showed it: its stadium split 17 s late in one
run and never in another, against 13 splits at f69473f. No test had noticed.

| Option | Result |
|---|---|
| The demo waits 5 s before its restart | A split 3 s after the crowd arrives, but any real restart keeps the fault |
| Log the count of items before the import with it (d263637, kept) | The same 3 s. It adds one optional stored field. |

We did not foresee its price: the demo then made about 140 splits and merges just after its restart, where it made at most 3. The stale import had hidden
[a fault in judging load](write-path.md#needless-splits).
