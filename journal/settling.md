# Settling after an overload

## The problem

[400 machines](full-size-run.md#400-machines) that started cold into their peak collapsed. After the cure for [stragglers](stragglers.md), nobody knew whether a large cluster would come back by itself once its processors did.

## The model

It is that of `SharedOverloadScenarioTest`, with 120 servers of one core and 1,200 ground ranges. Each server has 14 calls a second and pays 1.3 ms a message and 1 µs a byte, which makes it 30% busy.

1. **Overload.** For 15 s each server is slowed by a factor from 1 to 5 that changes every 3 s. Then come 9 s at full speed.
2. **Zone.** With factors up to 2, a zone is cut off for 10 s and back for 10 s. Then come 6 s at full speed.

Calls are 70 times fewer than on the real machines and messages about 13 times dearer. So whatever a server sends by the second, and not by the call, weighs too much. The model ranks causes, and does not predict counts.
With one client and 24 servers it showed little: links must be sparse, or no server ever looks silent.

## Finding the cause

Failed calls. A row is one seed, or two where it has two figures. The seeds differ by a fifth.

| | Overload | Zone |
|---|---|---|
| Before (b98ccbc0) | 12,570, 15,017 | 8,271, 10,461 |
| A read leaves a stalled server only if the budget for hedges pays | 11,889 | 8,767 |
| Rounds of the replicas, for reads and writes, and retries after `overloaded` have one budget for the client (with the row above, cd4253aa) | 13,812 | 8,640 |
| As a bound: no server steps aside | 6,819 | 8,102 |
| As a bound: the map's gossip is free | 9,207 | 1,358 |
| As a bound: pair reports are free | 8,529 | 203 |

Our first guess was wrong. Clients sent 2.7 requests for each search, since their limits on retries are for each range, and among thousands of ranges none is reached. One budget for the client saved a fifth of those, and no call.

The worst cause was on nobody's list. A leader that commits without a third replica [reports that](dead-peers.md) to 15 recorders, and to all servers if those are a second late.

- **After one such second, every later report went to all servers, for good.** The end of a pair was rightly sent to all who knew of it, and their acknowledgements put them back on the list.
- **Recorders that were only late set it off again each second,** and the broadcasts made them later.

| | Overload | Zone |
|---|---|---|
| A server outside the sample is forgotten once it has heard of the end | 12,528 | 5,151 |
| The sample is given up only if it has acknowledged nothing new for 2 s | 10,105 | 4,618 |
| **Both (a36bba91)** | 11,493, 12,175 | 4,909, 4,417 |
| A report is sent again after 1 s, not 0.3 | 15,272 | 14,359 |
| All three | 11,716, 12,400 | 2,471, 3,956 |

The third was left out. It lost by itself, and a lost report would hold up writes for longer. If most of the sample dies while a pair is in force, a new partner now waits up to a second more.

## 400 servers

The same model with 2,000 ground ranges, two clients and 15 s at full speed after each part. A run takes 13 minutes on a busy machine. There are 5,600 calls a second. One seed.

| Failed calls | Before | After, with [the end of a doubt](admission.md#writes-that-stayed-in-doubt) |
|---|---|---|
| While slowed | 32,390 | 31,036 |
| In the 15 s after; in the last of them | 77,371; **3,204**, and no longer falling | 54,032; 348 |
| With the zone cut off, and back | 42,090, 49,345 | 22,111, 40,916 |
| In the 15 s after; in the last of them | Not run to its end | 24,807; 86 |

So it recovers, but **was not seen to reach zero**. At these prices, one report a second from each of 400 servers fills a recorder. The test has 120 servers, and requires that no call fails from 15 s after each part.

## Does an overload keep itself going?

For 0.6.0 we looked for a load from which the model does not come back. Servers were busier than above, and were slowed for longer or by more. One seed a row, on a7183b2d.

| Servers | Ranges and calls a second, each | Busy in calm | Slowed by up to | Failed calls in each 3 s after it |
|---|---|---|---|---|
| 120 | 5, 14 | 36% | 5, for 15 s | 3,353; 100; 4; 1; 0 |
| 120 | 5, 23 | 47% | 8, for 21 s | 15,312; 4,533; 181; 14; 1; 0 |
| 60 | 20, 95 | 37% | 8, for 21 s | 16,790; 33; 0 |
| 60 | 20, 95 | 64% | 4, for 21 s | 6,335; 1,908; 4; 0 |
| 24 | 40, 300 | 64% | 4, for 21 s | None failed at any time |

We found none. Each reached zero within 15 s, and the longer runs stayed there for 27 s or more. So there was nothing to fix, and **the collapse of the 400 is still neither reproduced nor shown to be cured**. The model's clients pay nothing
for a message, and the real load machines were 88% busy. That is the next thing to model. The runs did show this:

- While servers are slowed, clients send up to five times the queries and six times the writes. That ends within 6 s of the overload's end.
- Among 120 servers the control range's leader is 99% busy in calm, with 220 reports a second at these prices, and it holds items too. The last few failures may be its own. We did not check that.
- We first suspected the six `recovery` replies that each server sends a second. They are the membership lease's gossip, and do not grow in an overload.

## Left

- **The map's gossip is now the largest cost of settling,** at up to 38% of a core in the model. Each change comes from three peers. Sending ids and generations first would cut its bytes to under half, by calculation, and the processor's time by a third, since the first
  learning of a route stays. Pacing would only spread the same work, as few changes supersede each other. Neither was built.
- The recorders' load grows with the cluster, and they hold data too.
- At the start of the overload one server in seven steps aside, which causes nine tenths of the map's changes while it lasts.
- A returning zone is still not paced. The model has almost no data, so it cannot say what that costs.
