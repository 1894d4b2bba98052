# Cold and late clients

## The problem

Among [400 servers](full-size-run.md#the-rebuilt-servers), 200 clients started into 1,900 calls a second each, and failed 288,401 in 25 s. The client itself refused 99% of those, as "more reads than its threads can start", though the timeout was 10 s.
The same refusal was most of the failures after a pause, and on starved machines in calm.

## The rig

`MockCluster`, in the bench's tests, plays 400 servers with 38,000 ranges on loopback, and answers after 2.5 to 5 ms. The client is the real `meander bench`, with its checks of answers patched out, since those are made up.
It has one core, which it takes for three. From the load's start another process stops and continues it about 25 times a second, which leaves it a chosen share of that core, as a host does. Up to six clients ran side by side, on a busy machine.

On 0.6 of a core the old client failed 15,041 calls in 13 s, and 97% of them with that refusal. So it reproduces.

In a cold client's first 11 s on a whole core, the optimizing compiler took 5.0 s, the client's two threads 4.8, the quick compiler 1.7, and the bench 0.7. The threads' profile is flat: 27% in the interpreter, and nothing of ours over 2%.
The map, which we had suspected, is 2%, and has come before the load does. What costs is code that runs for the first times, with 1,200 links to open in it.

## Three causes

| Cause | Now |
|---|---|
| A read that had waited half of its timeout was refused. That began a second of shedding, which dropped the whole backlog, and refused each call that met a wait of 20 ms. Each such refusal began the second anew, so a machine that stalls for 20 ms now and then never stopped. | A read waits for seven eighths of its timeout, and goes first after half, unless reads have begun to expire. Shedding begins when the bound is overrun, or after half a timeout of expiries. It is prolonged only while the queue is empty less than a tenth of the time. |
| A thread that is held up does not read its replies, and took that for its servers' silence. It hedged, probed and recalled writes from servers that were "not answering". | Silence is measured by a clock that stands still meanwhile (`Attention`). An alarm that is late lets the loop read its sockets first. |
| Links and code were cold when the load came, though the client had been idle before | After `ready()`, a client of over 12 servers opens its links, and makes 4,000 calls to a made-up cluster within the process (`WarmUp`). It stops when 200 real calls have come. |

Half a core, 22 s, side by side, one run:

| | Failed | Write p99, s |
|---|---|---|
| Before | 9,275 | 5.6 |
| Only the clock | 8,497 | 4.6 |
| The clock and the alarms | 7,101 | 3.7 |
| Only the rule | 0 | 4.8 |
| All three of those | 0 | 3.7 |
| Those, with the quick compiler alone | 0 | 2.4 |

0.35 of a core, with all three in every row, side by side, one run. The warm-up had the whole core, and was over 3 s after the map had come.

| | Failed | Query p99, s | Write p99, s | Seconds with a query p99 over 0.5 s |
|---|---|---|---|---|
| No warm-up | 0 | 8.5 | 7.1 | 20 |
| Only the links | 0 | 5.5 | 1.9 | 14 |
| Only the rehearsal | 0 | 3.9 | 2.6 | 8 |
| **Both** | 0 | 1.9 | 0.4 | 4 |
| Both, with 1,500 calls | 0 | 3.0 | 0.3 | 6 |
| Both, with 20,000 | 0 | 2.1 | 0.4 | 4 |

**Without the warm-up, that share is the edge.** In an earlier run on slower cores the same build failed 18,147 calls, against 19,856 before, and those that it answered had waited 8 s. On a quarter of a core it failed 25,386, against 33,770.
A client that gets its load at once, or never calls `ready()`, gains only the first table. So does a gateway, which starts from the servers' cache.

At three times that rate, with an overload of 45,000 calls a second from second 52 to 60, one run:

| Core | Build | Failed in the start | Answered a second in the overload | Last second with a failure |
|---|---|---|---|---|
| 1 | Before | 21,568 | 17,700 | 60 |
| | After | 0 | 21,600; 16,100 under a profiler | 60 |
| 0.7 | Before | 33,295 | 15,700 | 60 |
| | After | 0 | 14,400 | 60 |

Two mocks served these, and the one that had three clients was itself short of time. So the goodput is about the same, and no more can be said.

## Wrong guesses and options

- **That an empty queue shows time to spare.** Shedding first ended once the queue had been empty at all. Callers come in bursts, so it ended in a threefold overload too, and `OverloadTest` caught it.
- **That any lateness of a timer is a hold-up.** Counting microseconds changed the simulator's schedule, and `SharedOverloadScenarioTest` then failed 231 calls with five servers aside. With a millisecond's slack its clients behave as before. The weakness that it showed is the servers', and is still there.
- **One thread while cold** failed 8,192 calls on 0.6 of a core, in a run of its own. It saves 400 links, but a machine with cores to spare needs the second thread, so it was not built.
- **Real searches as the rehearsal** would be less code. They would count against grants, show in the servers' figures, and leave writes cold.
- **A lower priority for the optimizing compiler,** as [servers have](cold-code.md), is not a library's to set. We did not set it for the bench either, which stands for an application.

- **That the oldest should always go first after half of their time.** In an overload every read then waited for most of its timeout, also for ten seconds afterwards. All the figures above are from before that was mended.

## A client's own network

A client that sends more than its own network carries [failed most of its calls](peak-in-the-simulator.md#a-clients-own-network), since no server sees that queue. Two controls were built.

| | How it knows | What it does |
|---|---|---|
| **Windows** (`SharedQueue`, kept) | The quickest reply of at least eight servers is over 80 ms late, and has grown later twice in a row | Narrows each server's window |
| A pace (8bb6f964, taken out) | Likewise, or the median reply is 80 ms later than the quickest, as when packets are lost | Holds the thread's new reads to a rate |

The first try of the windows narrowed for any such delay, and failed 7% and 21% of the calls when a route grew by 150 and 250 ms. A queue's delay goes on growing, and a route's does not.
The pace was built since among 1,000 servers a link has about one request a second, which no window can slow.

In the simulator, with 24 servers and three clients at eight times the peak, on one seed:

| | For 8 s: failed | Search p99 afterwards, ms | For 24 s: calls a second | Search p99 afterwards, ms |
|---|---|---|---|---|
| Neither | 5,552 | 7,199 | 4,261 | 3,103 |
| Windows | 7,831 | 463 | 5,320 | 95 |
| A pace | 0 | 186 | Not run | |

**Neither has shown a gain on real sockets.** One client had 999 mock servers behind a token bucket of 200 Mbit/s, in a network namespace. It made 1,500 calls a second, 6,000 for 26 s, and 1,500 for 12 s more. These are single runs, and its one core was probably full as well, since that also ran the bucket.

| The bucket's queue | | Failed, thousands | Failing in the last second |
|---|---|---|---|
| 800 ms | Neither | 110 | Yes |
| | Windows | 110 | Yes |
| 15 ms | Neither | 89 | No |
| | A pace | 81 | Yes |
| 40 ms, on shared cores | Windows | 86 | Two calls |
| | A pace | 87 | No |
| 40 ms, on shared cores, later | Before all changes of this page | 85, and 2.5 of them afterwards | No |
| | As shipped | 84, and 0.4 of them afterwards | No |

Answers were still seconds late at the end of every run. A first series was lost, because its mock was of an older build than the client.

On real machines, with 96 servers and four clients at 25,000 calls a second each, 61,000 a second succeeded without the windows, and 66,000 in both runs with them. In each run one client lost half of its time to its host, fell to 1,000 to 3,000 a second, and failed calls for 15 to 25 s afterwards.
It was not the same machine, so that shows no gain either. **A client that is short of both network and processor still collapses.** The next try should give the rig's client cores to spare, and find which of the two it is.

## Sparse links

Nothing was gained. At 5,700 calls a second, a warm client's threads spend 35% of their time in system calls, half of that in sending, and no method of ours has over 2%. A call took 3.3 to 3.5 packets at 1,900 a second, with its links' handshakes.
[What would reach 2.3](packets-among-many-servers.md#what-would-reach-23-and-why-it-was-not-built) still holds.
