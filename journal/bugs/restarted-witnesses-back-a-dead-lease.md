# Servers that restarted together witnessed a paused server's dead lease

## Found by

A model trying to break [the witnesses](two-stopped-clocks-stale-answer.md). It suspected the same of streams, and the model that fixed it showed that in the simulator.

## How it showed

Of four real servers, one was paused with a client, and their clocks stopped. An item moved, and the other three were restarted together. After the two woke, about a quarter of 200 searches showed the item at its old place, in 2 of 3 pauses. Without the restart none did.

A stream that slept through such a restart ended normally with 23 of its 60 items.

## Cause

The causal clock started anew with each process. A server testified once its disk was vouched for, since it had then heard a peer with the old clock. But peers that restarted with it vouch too, and have no such clock.

## Fix

- The clock is in every batch of the log and every checkpoint, and a restart resumes from there. An empty disk is a new server, and no voter.
- That is only a lower bound. So a server has a token, which changes when it starts and when it meets a peer's new start (`WitnessTokens`). A reply names the tokens that its server knew before it asked for the lease, and the client counts only a witness that still has one of them.
- With those two a stream still lacked items, if the others' disks had hung for 20 s before they lost power. So a server that is confirmed with a voter silent, and no peer that ran throughout,
  sets its clock a day past the saved one. That assumes that its disk has not hung or been full for longer.

| Not chosen | Why |
|---|---|
| A saved upper bound | The clock may not pass it, so a full or hung disk would stop the leases. And every restart would make the clock leap. |
| The witness's own start alone | A witness that has slept takes its time from a leader that has restarted. |
| The witness's term | No query could be confirmed during an election. |
| Adding the wall clock's time since the last save | One wrong wall clock and a restart would end every running stream. |

## Cost

About 20 bytes in a reply, 10 in a ping's answer, 8 in a batch of the log and 3 in one between servers. When a server starts, its peers send each other one batch more, and reads that meet an older token are asked again under a new lease.
If a range has no leader just then, they wait for one. The leap ends the searches of several replies that are running as it spreads. A test that had a stream end whole after a sleep of 12 s through such a restart was given up for one that also takes that error.

## Test

`SuspendScenarioTest`, which catches `witness-token`, `token-renewal`, `causal-saved` and `causal-leap` in `sim/mutate`. The first form of its first case read for only 0.4 s, and saw nothing: the stale answers wait for the client's links to the restarted servers.
On real processes, no search was stale after 3 pauses.
