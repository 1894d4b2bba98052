# Homes on a sixth of the servers

**Decision: not kept.** It saves 13% of a write's CPU at thin load, and makes the worst death of one server stall six times as many writes.

## The idea

At Waymark's density a server takes 200 writes a second, and [pays for waking](thin-load.md): each entry has a packet, a sync and a cold cache to itself. Homes take 41 of a copy's 232 bytes, so they would fit on
a sixth of the servers. Each of those would lead over a thousand writes a second, which share packets and syncs. Only the planner would change. We guessed at a quarter of a write's CPU.

## The trial

The commit "Try the homes on a sixth of the servers" sends each zone's homes to its first few servers. For the run, their number was read anew in each round of planning, so one warm cluster took
the three layouts in turn. It had 24 servers on 15 cores, 2 million items in ranges of 20,000, and 4,800 writes a second with no queries, on the write path of 0.6.0. Each figure is of 9 s, from 15 s after the change.
No replica moved in a window, no call failed, and no checked answer was wrong. Other work shared the disk, so the latencies are noisy.

| Servers with homes | Server µs a write, each turn | Write p50, ms | Write p99, ms | Cores used by the median server; by the busiest |
|---|---|---|---|---|
| 24 | 2,098; 2,023; 2,017 | 18.8; 20.5; 14.0 | 50; 45; 33 | 0.40; 0.47 |
| 6 | 1,803; 1,830 | 13.8; 10.8 | 31; 26 | 0.32; 0.54 |
| 3 | 1,718; 1,755; 1,751 | 12.5; 17.9; 11.1 | 29; 41; 24 | 0.30; 0.67 |

The first turn still had 163 µs of compiling and 113 of merges. In the others the loops fell from 1,510 µs to 1,280, and the logs' threads from 360 to 310.

## Why it is so little

It saves most of the home's commit, and nothing of the ground's. The ground's is the larger part: its entries still hold one write each, and it has a second round to every reader.
Writes are two thirds of the mix's CPU at this load, so the whole gains about 8%. Among 400 servers it would be less, since a home's steps then go to 330 leaders and share no packets, where here they went to 23.

## What it costs

These are computed, and were not run.

| Among 400 servers | Homes everywhere | Homes on 67 |
|---|---|---|
| Writes that wait for an election when a server with homes dies | 0.25% | 1.5% |
| The same, when any other dies | | none |
| Ground on a server that holds it | 1 | 1.2 |

The mean over all deaths is the same. But 1.5% is past the hundredth write, so a write's p99 would be the 1.45 s of an election. A home server that is only slow would show in that p99 too.

The trial left ground on the servers with homes, which made them twice as busy as the rest. A real version needs two pools in the planner: for shares, repairs, drains and crowds, and with servers
changing their pool as the cluster grows. That is much code in the part that must keep every range repaired.

Cheaper entries take away the same cost at no such price, so we put the work [there](flat-records.md). Try this again only if a home's commit is still a large part of a thin write after that.
