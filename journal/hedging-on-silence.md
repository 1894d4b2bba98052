# Hedging on silence

A read was hedged once it was slower than 98% of reads. The slowest reads are the largest, so on separate machines hedges were under 2% of the requests and a fifth
of the bytes, and made a search of 1 km touch 1.6 servers in place of 1.008. In calm they bought no p99.

## What counts as evidence

| Option | Verdict |
|---|---|
| Scale the delay by the answer's expected size | The client cannot know how much lies in a circle. Not built. |
| The time since the server last sent a byte, while it owes a reply | **Kept.** A server's work for one reply is bounded, and the rest of a large answer's time is bytes arriving. The link says when part of a frame last came. |
| Also a read that later ones have passed, after four times as long | **Kept**, for a read that waits for cold ground or a lease at a server that is talking. |

Replies over 64 KiB no longer count towards a server's usual delay either. They had marked it as slow, and so sent the same answer's next pages to another.

## The budget

A hedge's size is unknown when it is sent, so the budget is charged afterwards, with the bytes of each reply that came and was not needed, and earns 2% of those that were.
A frozen server sends nothing, so all the reads caught on it are hedged for the price of their requests; the old budget needed a burst of 200 for that. The loser is cancelled, and a server
that wakes from a pause finds the cancellation right behind the request. One large loser can overdraw the budget, and at a low rate there are then no hedges for many seconds. Reads still move after 200 ms.

Three servers on 18 cores and the load on 14 others of one machine, two million items, 30,000 a second, one run each. The old client is seven instances.

| | 40a14a3 | 5cc7891 |
|---|---|---|
| Queries only: bytes on loopback, with hedges over without | 1.025 | 1.004 |
| Servers for 1 km, mean / p99 | 1.09 / 2 | 1.00 / 1 |
| The mix, with a server frozen for 4 s and another killed: failed calls | 0 | 0 |
| Query p99 of the whole run | 25 ms | 5.3 ms |
| Query p99 of the seconds before, and of the worst second | 2.4 to 4.7; 51 ms | 3.0 to 4.3; 9.7 ms |
| Servers for 1 km in that run | 1.05 / 2 | 1.01 / 2 |

The servers changed between the two as well. The worst seconds are not the first of the freeze, in which reads are caught, but the following ones. We did not find out why; elections and the first
compilation of the failure paths fall there. None of this has been measured over a network with delay.

## One retry budget, one failure detector

`Throttle`, `Resends` and `Outages` each had a rule of their own, and three counting budgets stood beside them. All came to the same: two attempts for each success, and a trickle. That is now `RetryBudget`,
whose balance fades towards 16, so that one formula gives the burst, the trickle and the forgetting. Hedges keep a budget apart, because it is in bytes: any exchange rate between the two made one of them meaningless.

When reads got links of their own, the storm of refused batches sent three times what was offered, up from two. We blamed the new budget, and tried 1.5 and 1.8 attempts for a success, and then the old rule, all in vain. The
cause was the pings, which had moved to the read link. The write link then looked dead when a write timed out, and was closed with every write on it. Each link now has a `FailureDetector`, and is pinged itself.
