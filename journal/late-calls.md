# What a late call costs a client

## The problem

Among 400 servers, a client that was late [took three times its usual CPU](full-size-run.md#a-client-that-is-late-gets-dearer), and stayed behind.

`LateCallsBenchmark`, in the client's tests, runs a client against 400 mock servers in virtual time, for ten seconds of searches. On a *lossy* network three replies in ten hold up their link for 200 ms or more.
A *narrow* one carries three quarters of the replies that are needed. The profile of the two resembles that of the load machines:

| Share of samples | Load machines | Benchmark | Cause |
|---|---|---|---|
| `Alarms.ring` | 36% | 46% | A waiting read was planned anew at each review, ten times a second or more |
| Hearing witnesses | 16 to 23% | 14% | Each ping's answer went through all replies that awaited any witness |
| `Calls.failLate`, closing links | 14 to 19% | 13% | Each sweep and each closing link went through all pending calls |

## What each change gains

Microseconds of the thread's CPU for a search, mocks included: the median and range of three runs, on a busy machine. The arguments were `LOSSY NARROW NONE LOSSY NARROW`, of which the first two warm up.

| Searches a second | Calm, 4,000 | Lossy, 1,000 | Lossy, 4,000 | Narrow, 1,000 | Narrow, 4,000 |
|---|---|---|---|---|---|
| Before | 8 (8-9) | 43 (40-46) | 141 (133-166) | 294 (293-351) | 171 (168-210) |
| Only replies kept by witness | 10 (10-11) | 35 (33-36) | 130 (127-136) | 316 (271-316) | 121 (111-126) |
| Only calls kept by deadline and link | 10 (9-10) | 43 (35-46) | 121 (114-126) | 235 (209-267) | 173 (162-212) |
| Only planning on news | 10 (10-11) | 35 (32-39) | 130 (122-141) | 230 (220-267) | 183 (147-236) |
| The first two | 8 (8-13) | 39 (37-49) | 102 (101-104) | 215 (200-248) | 108 (105-119) |
| All three (shipped) | 10 (7-12) | 34 (31-34) | 80 (74-83) | 122 (102-130) | 73 (73-79) |

We had expected the scans to be the whole cost. They were about a third. These runs cannot resolve a cost of a microsecond in calm.

Over real sockets the gain is smaller. A client on two cores sent 4,000 searches a second to 400 lossy mocks in another process, twice for each build. In the last five seconds of the loss its process took 324 and 356 µs a call,
against 386 and 399 before and 165 in calm. In the next five, p99 was 4.6 s against 5.7. It failed 31 and 75 of 120,000 calls, against 32 and 32. The old client recovered there too, and also after ten seconds with a fifth of its cores.
So **a client that stays behind was not reproduced.**

## Failover

With one mock server or zone dead or silent, p50, p99 and the slowest search are the same as before, to 0.1 ms. The slowest took 7.2 ms.

In the simulator, one of 12 servers or a zone was killed, paused or cut off under 500 searches a second, with five seeds each. No call failed, and 29 of the 30 runs had the same mean, p99 and slowest search. In the other, with a dead server, the mean went from
0.71 to 0.75 ms, and the slowest from 238.6 to 238.8.

## Tried and left out

One run each, on top of the three changes, which took 89, 125 and 66 µs in the same run.

| | Lossy, 4,000 | Narrow, 1,000 | Narrow, 4,000 | Why not |
|---|---|---|---|---|
| An overdue request sets no alarm of its own | 73 | 97 | 58 | Close to the noise, and it moves the probes of a stalled server |
| Also, a read that is over 400 ms old sleeps for a quarter of its age | 71 | 59 | 56 | A long read would notice its server's death later |

## What is left

A search that is seconds late still costs the client's logic about ten times a prompt one.

- Each waiting read has its own alarm, about ten times a second, and one with no replica left to ask still plans after each back-off. That grows with its own wait. One alarm for each server, which wakes that server's reads, would end it.
- A queue of over 200 ms at the client makes every sparse link look stalled, and a read leaves a stalled server without paying the budget. So a search takes 2.6 to 3.4 messages for 2.0, as before, on a link that is already too narrow.
- A call that fails while its link is opening still searches that link's unsent messages, 4,096 at most.
- Late writes were not measured.
