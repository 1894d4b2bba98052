# An answer was stale when the client's and the server's clocks both stopped

## Found by

The documents stated it as a limit. A model fixing it showed it on real processes first.

## How it showed

A reader and one of three servers are frozen, and a preloaded `clock_gettime` hides that from both, as when their one host is paused. An item moves meanwhile.
On waking, searches showed its old place after 6 of 6 pauses with 0.3.0. It is the same where the two share a machine and the server has heard of no other.
In the simulator, a stream that slept with its server lacked the items that had moved.

## Cause

A lease and a window of notes were checked by those two clocks alone.

## Fix

Servers keep a Lamport clock that also runs with the monotonic one (`CausalClock`), and put it in their batches, steps and replies.

- A reply says when its lease ends by that clock, and who the voters are. The client pings a second replica beside the read, once for all the reads that leave together,
  and takes the reply only if half of the voters show an earlier time (`Witnesses`). Otherwise it asks again, for a lease that is newer than the request.
- A leader that has waited out a lease confirms its lead before it acknowledges anything without the holder. So a majority's clocks are past the lease's end by then, and
  any half meets that majority. It does not matter how many clocks have stopped.
- A server that has heard a peer after its pause knows by itself that its old leases are over.
- Replies say by the same clock when they were read and how far back their notes reach, and are merged only if those overlap.

| Not chosen | Why |
|---|---|
| The second replica's monotonic clock | It may have been paused too, and the drift of two chained readings would use up most of an idle range's lease. |
| Its term, or the end of its log | A leader drops a holder within one term. A busy range's logs always differ, and with the leader dead nobody could say by how much they may. |
| A read index for every query | A wait for every query, none answered during an election, and one range to a reply. |
| The version clock | It leaps when a server starts with its wall clock ahead, which would end every running stream. |

A server that has just started is no witness until its peers have vouched for it, since its clock begins anew. That [was not enough](restarted-witnesses-back-a-dead-lease.md). A joint configuration is left only once it is complete, or a
lagging reader could name a former voter.

**What it does not cover:** cluster version 1, and clients of 0.3.0, which ask no witness. They have the two clocks, as before.

## Cost

- One ping for each pass of a client's loop and group of replicas, and about 70 bytes in a reply. A query waits for the slower of two servers.
  At the peak mix its median went from 1.5 to 1.9 ms, and server CPU from 0 to 4% over 0.3.0 to 3 to 20% ([figures](../earlier-figures.md#what-the-fixes-of-040-cost)).
- A client that reaches only one replica pays a round trip between servers for each read, and waits during an election.
- A range that has lost its majority stops answering at once, not when its leases run out.
- Writes that wait for a dead server's lease wait one round trip more. An export takes one more for each range.
- If most servers restart while another is cut off, the clock leaps when that one returns, and a stream that is running just then may fail as having outlasted its notes. This is by reasoning.

## Test

`SuspendScenarioTest`, which catches `lease-witness`, `witnessed-lapse`, `causal-lease` and `causal-window` in `sim/mutate`. Its older cases now run under both cluster versions, since
the witnesses would hide the loss of the older rules. The simulator pauses clients together with servers, and `LeaseCheck` no longer excuses a machine that has slept if its lease could find witnesses.
On real processes, no search was stale after 12 pauses, half of them with one boot id for all.

`LeaseRulesScenarioTest` and `MovingItemsTest` watch the rules that others hide: on starting servers, joint configurations, exports, the chase of a forgotten note, and one instant.
