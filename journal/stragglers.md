# When many servers are late at once

## The problem

On [400 machines](full-size-run.md#400-machines) that started cold into their peak, we suspected five reactions of feeding the overload: stepping aside, dropping readers, elections, gossip of the map, and a returning zone's catching up.
The servers' logs put the first behind most of the second. Seconds count from the start time that the load machines were given.

| Seconds | Servers aside, of 400, midway | Stepped aside | Readers dropped | Of those, on a server that was aside | Replicas that lost their leader |
|---|---|---|---|---|---|
| 10-20 | 36 | 317 | 35,786 | 35,786 | 3 |
| 20-30 | **290** | 257 | 63,737 | 63,213 | 2,801 |
| 40-50 | **300** | 222 | 34,034 | 33,961 | 4,121 |
| 110-120 | 263 | 313 | 48,731 | 42,268 | 44,552 |
| 150-160 | 285 | 146 | 35,236 | 34,961 | 1,356 |

A straggler was meant to be an outlier, at five times the median delay of its peers. But the median was over the peers that could take its leads, which leaves out stragglers. So each late server that stepped aside lowered the bar for the next,
and loaded the rest. Only the need for two fit peers stopped it. A server stayed aside for 7.5 s at the median, and stepped aside again 2 s after its return.

## The rules

1. **The measure is the upper quartile of all peers.** One that is aside, silent or otherwise unfit counts with the greatest delay. So nobody steps aside while a quarter of its peers are late, nor while a zone is away.
2. **No server steps aside while one that shares a range with it is aside.** If two do so before they hear of each other, the one with the higher id comes back.
3. **A relapse doubles the time aside,** from 4 s up to 32 s. Each return costs a new descriptor for every ground range of the server, and so does each departure.

A lone slow server meets the same test as before, on the same tick.

## What each gains

`SharedOverloadScenarioTest` has 18 simulated servers of one core, 30% busy. For 30 s, each is slowed by a factor from 1 to 6 that changes every 3 s. Then come 20 s at full speed: 85,500 calls in all. One seed a row.

| | Most aside at once | New leaders | Readers dropped | Failed calls |
|---|---|---|---|---|
| Before | 16 | 2,286 | 2,382 | 10,238 |
| Rule 1 alone | 4 | 601 | 534 | 0 |
| Rule 2 alone | 5 | 693 | 786 | 0 |
| Rule 3 alone | 15 | 1,961 | 2,203 | 7,118 |
| All three (745c741e) | 3 | 400 | 364 | 0 |
| Factors up to 9, another seed: before | 16 | 1,209 | 1,451 | 25,369 |
| The same, with all three | 0 | 0 | 1 | 102 |

Before, gossip of the map often took more bytes than replication did. That was a consequence: it stops when the leaders and readers stay.

A zone was then cut off for 20 s and back for 20 s, with all servers slowed throughout.

| Factors up to | Most aside, before and after | New leaders | Failed calls |
|---|---|---|---|
| 3 | 4, 2 | 696, 362 | 0, 0 |
| 4 | 12, 2 | 2,034, 515 | 7, 1 |

## What it costs

- Of two starved servers that share a range, the second keeps its leads and leases, even if it is the worse one. Its writes are slow. Its leases still end if it falls 0.6 s behind.
- A server that has relapsed three times stays aside for 32 s after it is well.

## Not done

- **A returning zone is not paced.** In the model its catching up doubles the servers' work for one second. The real return was bad with two thirds of the servers aside, so it does not show that pacing is needed. The model has almost no data, so it does not show the opposite.
- **Every change of a leader or reader still reaches every server three times,** and a new gossip peer sends its whole map. At 37,000 ranges that is 85 times the model's cost for a zone's loss. It is paced to one page a tick from each peer.
- Nothing new drops work whose caller has given up.
- The model was not run at 400 servers. At 24, with twice the ranges each and dearer bytes, it did not end within 100 s of one shared core.

## A return when a zone goes

A server that is aside when a zone is cut off stays there, and its ranges have one reader. 0634a785 brought it back as soon as a quarter of its fellow replicas were silent, and was reverted. Among three servers it came back anyway. Among 18, slowed eight times, it came and went
by turns, and as many calls failed, about 300 a second: with the zone away, every write needs it. So rule 1 does not always hold a server back while a zone is away. [Later](peak-in-the-simulator.md#why-calls-failed-after-a-zones-cut) we found why.
