# A control leader that is short of processor time

## The problem

On 1,000 real servers the control range kept losing its leader during a layout ([scale.md](scale.md#not-solved)), and no logs were kept. The simulator had never
charged for work. Now `sim/simulate layout SERVERS ITEMS SLOWNESS` makes each message cost 40 µs times the slowness, and the control range's servers also pay that
multiple of their real processor time. Such runs do not repeat exactly; all figures here are single runs on a shared machine.

| 1,000 servers, 100 million items | At 2ea3eeb | At 59121c3 |
|---|---|---|
| Slowness 5 | One leader; layout in 53 s | One leader; 29 and 31 s |
| 12 | One leader lost; the layout was logged five times, and had not ended after 88 s | not run |
| 20 | **A new leader about every 7 s**, term 38 after 252 s, and the cluster never finished forming | One leader; formed in 126 and 161 s, layout in 268 s |

The first guess, a long turn, was wrong: no task took over 81 ms. The cause was a queue of short ones. Raft's messages waited behind up to 1,000 reports, and
each consequence added work:

- A report that took 1.5 s was sent again, by way of both followers.
- A new leader got two reports from every server at once.
- Servers out of touch greeted up to eight seeds each, and the control range's servers are usually among them.
- Each retry of a layout put its 1.6 MB in the log again, and began it anew.

**This is the symptom, and not proof of the cause.** A real leader of 263 and of 603 servers, most of them in two JVMs, used about a sixth of a core, which is a slowness near 2. The failed
one would have had to get a tenth of that speed, from a cold JVM among nine others and the tunnel. So the log now says why a control leader was lost, and a
watching thread names any stall of the loop over 200 ms.

## What was chosen

| Change | Why | Price |
|---|---|---|
| The control range's Raft ticks once in 1 + servers / 250 ticks, 5 at most | Its timeout must exceed one pass over all reports. No query or write waits for it. | After its leader died, all were heard again in 3.3 s at 400 servers and 9.4 s at 1,000. |
| A report may take three report intervals | Each server then has one in the queue. | |
| A server rests servers / 50 times as long as its report waited beyond 30 ms | The queue shrinks to a fraction of the servers, with no word from the leader. | News comes later. The rest is capped so that the server does not count as down, so a leader must still manage about 250 reports a second. |
| A late slice of planning does the work of up to four | One slice for each pass over the reports would starve it. | Longer turns on a crowded loop |
| Fewer greetings, slower retries of a join, a layout logged once | See above. | |
| A layout ends with one range in 20 still unsettled | Two thirds of its time went to the last few moves, and to 21 rounds in a row with none. | About 50 moves overlap the first items. The fullest server is the same, 1.19. |

Set aside without being built: serving Raft's messages first, since they also wait in the kernel and the tunnel, where we have no say; and planning on another thread, which
shortens no queue on a machine with no core to spare.

At slowness 5, with 200 million items, the layout takes 17 to 19 s at 400 servers, where it took 35, and 33 to 37 s at 1,000.

## From 400 servers to 1,000

`sim/simulate grow 400 600 200000000 5`: 25 s after 600 servers start, 9,500 moves are done and the fullest holds 1.2 times the mean. A trickle of small
corrections goes on until 118 s and 11,200 moves in another run, or 458 s at slowness 12. Copies there cost one slow read and few bytes, so this is a lower bound.

`bench placement --world NATIONAL --items 200000000 --add 150` ends as well as a fresh layout on 1,000: 2.34 servers for 1 km against 2.25, and the fullest at 1.18 in both.
It copies 82% of the data, where 60% is the least.

Real servers, 6 growing to 15 on four cores with 3 million items, 2,000 operations a second and `snapshot.mb-per-s=8`, had made all but one of their moves after 64 s. No query failed and
21,811 checked answers were right. Two of 46,000 writes were refused, and write p99 was 1 to 3 s while the cores were saturated.

## Left

An idle server uses up to a quarter more processor time than at 2ea3eeb. We blamed the watching thread, but looking twice a second in place of ten times gave 2.35% and 1.75%
(5 and 553 replicas) against 2.35% and 1.95%, in one pair of runs. That is within the noise, so it was not kept.

Every change of a range reaches every server from three peers: 0.3 MB/s each in a layout, 0.7 MB/s in that growth. With 600 real servers on three cores, gossip took three quarters of
the loops' samples and their layout stalled, though the control range kept its leader. With a core each it should be a few percent. Not spreading the steps within a move would about halve it.

That cost comes with changes of the map, and little of it is left at rest. On f133400, 400 real servers in one JVM, with no items, used 0.22% of a core each when idle.
Gossip's ticks were 15% of their 131 samples, and half of that is the review of peers, which grows with the cluster. In `sim/simulate layout 1000 200000000 0`
learning from gossip was 48% of all samples, and the whole run took 112 s on one thread for all 1,000. So we left it alone.

## The collapse that was left

The test of a slow leader charged 3 ms a message among 255 servers, and changes elsewhere kept tipping it over. At 4 ms it showed why. A report that took 1.5 s went to the followers and back, its sender pinged the leader through
relays, and after 3 s all greeted the seeds. Each made the queue longer.

| Price of a message | Reports answered in 20 s, before / after | Reports sent elsewhere | Greetings and pings to the leader |
|---|---|---|---|
| 3 ms (leader only) | 2,336 / 2,337 | 0 / 0 | 0 / 2 |
| 4 ms | 543, and it lost the lead / 1,878 | 6,629 / 1 | 2,993 / 7 |
| 5 ms | 178 / 1,367 | 5,761 / 1 | 3,479 / 51 |
| 7 ms | 67 / 835 | 4,269 / 14 | 3,800 / 109 |
| 10 ms | 102, and it lost the lead / 304, after two elections | 2,923 / 558 | 1,952 / 146 |

The cause was that a timeout stood for three things: a dead leader, a broken link and a queue. Only the first two call for action, and each has better evidence.

| Case | Evidence | Action |
|---|---|---|
| A dead leader | Gossip names another | The waiting report goes there at once. |
| A broken link | A random server, when asked, has had an answer to a **later** call | A detour through that server |
| A queue | Neither | Wait, for up to 40 ms times the servers. |

Servers that have gossip greet only for the sake of empty seeds, so about eight of them do it for each seed. The three changes were measured together, but each has its own column above. Longer constants were
not tried again: the last two rounds had done that, and each only moved the edge.
