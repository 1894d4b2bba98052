# A window in front of every attempt

## The problem

400 servers once collapsed for minutes, and the collapse then reproduced on one machine: 24 servers and 48 clients, paused for 8 s at two thirds of their capacity, failed calls for 20 s to over a minute more.
Counts of messages showed the chain. Clients sent three times as many queries and ten times as many writes as in calm, batches between servers fell to a twentieth, and without replication no call succeeded.

The client had seven mechanisms against this: `ReadWindow`, `LoadingWindow`, `Throttle`, `RetryBudget`, `Resends`, `BulkWindow` and `ExtraRequests`. Every budget had a free part of 80 a second for each thread and each range or server, so none bound in a large
cluster. A reply that answered nothing counted as a success.

The simulator had never shown it, since its clients were one or two. `sim/simulate overload` has hundreds, and a price for each message, search and logged byte. On the old code, with 12 servers and 200 clients:

| Scene | Old code |
|---|---|
| 6,000 calls a second | All succeed, p99 23 ms |
| 7,000 a second, for 10 s | No search succeeds after 5 s, nor in the 15 s at half the load that follow. 79,000 pings and 44,000 queries a second. |
| A pause of 8 s at 4,550 a second | No search succeeds in the next 15 s |
| A restart of all at that load | The same |

## What others do

Breakwater hands out credits by the server's queueing delay, overcommits them, and drops what then waits too long. DAGOR also goes by queueing time, since response time includes what a server itself waits for, and it avoids shedding a call of which a part is done.
CockroachDB queues work at each node, with the work that keeps the node healthy first. That last part is the server's gate here. From the first two came the signal, and the longer patience for a read that has begun.
Credits were not taken: a server would have to keep an account of thousands of links, most of which send a few requests a second. FoundationDB's ratekeeper, as we remember it, sets one rate at the proxies through which all transactions start. Meander has no such place.

## The design

The package `client.internal.routing` has the rules. These were the choices.

| Choice | Taken | Why not the other |
|---|---|---|
| One window for the client, or one for each server | For each server, and each kind of request | By reasoning. One window sends all its backlog to the busiest server, and a dead server's calls fill it. To exempt those is a window for each server again. |
| Round trip, or the server's own wait | The server's | By reasoning. A cold disk, a large count or a longer route would close a window for good. A base that follows them also creeps up in an overload. |
| A floor of one request, or a pace below it | A pace, down to one a second | 200 clients with one request each are 0.3 s of a simulated server's work |
| Newest first, or oldest first | New reads first, and every fourth reply's place to an overdue one | Callers that ask again at once starve the rest under newest first. With one place in sixteen, some of 400 had no answer in 2.5 s. |
| When to shed | After 3 s of backlog that does not shrink | Any shorter rule refuses calls in a failure of 2 s |
| Shed writes in proportion to reads | No | It would hold the mix, but a flood of searches would then refuse most writes of a server that has time for them |

## Each step, in the simulator

12 servers that carry 6,000 to 7,000 calls a second, and 200 clients. One run each. Goodput is searches + writes a second, from the fifth second of the overload.

| Build | 1.5 times 6,000 | Search p99 | 3 times | Search p99 | Failed after a pause of 8 s |
|---|---|---|---|---|---|
| Old | 0 (at 8,000) | | 0 | | All |
| Windows alone, with a perfect signal made up by the simulator | | | 1,202 + 2,328 | 1,287 ms | 11,066, for 6 s |
| The gate, no spare pings while any server is late, and new reads first | 5,689 + 1,795 | 955 ms | 4,779 + 3,071 | 174 ms | 11,622, for 5 s |
| Pauses as long as the delay; late attempts keep their places; one verdict of overload for reads and writes | 5,569 + 1,516 | 1,415 ms | 5,036 + 2,279 | 192 ms | 3,638, for 5 s |
| A backlog that stands counts, not only one that grows | 5,707 + 1,466 | 121 ms | | | 2,651, for 6 s |

With windows alone, two thirds of all messages were still pings: probes of slow servers and second witnesses, paid from savings that every client had. The gate and that change were not measured apart.

## What went wrong on the way

- **A backlog that grows for three seconds on end** was the first test of an overload. A client with 36 calls a second seldom passes it, by chance alone, so its reads waited for seconds.
- **The first reaction was too gentle.** Each link gets a few replies a second, so narrowing by a quarter took 2 s, in which the servers' queues grew to 3 s.
- **Then it was too sharp.** On real processes a collection made every reply late once, and pauses of 300 ms followed at an idle server. A pace now needs 100 ms of lateness.
- **Growth was judged by what was in flight at the reply.** Replies come in batches, so windows grew by a third in each round and not twofold.
- **A window that grows only when it is used** stayed at 8 in calm, and a route that became 4 s slower then shed reads. It now grows to 128 unused, unless its server is cold.
- **Any lost request restarted the window.** A request for ground without a majority times out at a healthy home, and all that home's other writes then queued.
- **Every reply planned the first read of every line again,** also those that could not use that server. A simulated restart ran for over eight minutes before it was stopped.
- **Waiting reads woke once a second,** and so 500 of them left in one pass, which held new reads up for 130 ms.

- **279 calls failed after a pause of 2 s.** The first guess was that servers took the backlog for a crowd. That can fail reads, which now wait out such refusals for 4 s after a server's return, but it was not the cause.
  A home had refused two writes, waiting writes were shed for that, and shedding them marked the whole thread as overloaded, which shed 273 reads. It no longer does, and the same run fails 6 writes. The home's own refusals remain possible.
- **The scenes lost their price for a search** when replies began to carry rows in groups, and servers seemed half as fast again. It is back.

With a later build, while that price was missing, nothing failed in a pause of 2 s or a restart of all, and calls failed for 1 s after a pause of 8 s. Three and five times 6,000 gave 8,391 + 2,264 and 8,375 + 2,774, with a p99 of 110 and 127 ms.
A read was then shed after 30 ms, and is now after 15.

## On real processes

There is one run, of an early build with the first gate, before flat frames and before most of the mends above. `bench/measure overload few`: three servers on a core each, and 48 clients on five cores of a busy machine. None of 34,474 checked answers was wrong.
The most that it carried with a p99 within 100 ms was 21,700 a second: 17,000 queries and 4,600 writes.

| Offered | Queries + writes a second | p99 of the answered | Failing afterwards |
|---|---|---|---|
| 45,000 (2.1 times) | 20,893 + 9,371 | 101 ms | 1 s |
| 90,000 (4.2 times) | 10,216 + 12,549 | 104 ms | 1 s, and again from 3 to 9 s |
| A pause of 8 s at 19,500 (0.9 times) | | | 5 s |
| A pause of 2 s at that load | | | 58 calls in all |
| A server is killed and returns, at 15,000 | | 59 ms | None while it was away, 88 calls after |
| A restart of all at 19,500 | | | Over 30 s. Ready after 13 s, and then half of the queries were answered, by cold code. |

So nothing collapsed, but **queries kept only 0.6 of their peak at four times capacity.** Linux shares the core between the loop and the query thread, and the merges and collections of three times as many writes come out of both.
A write's wait at the gate stays short meanwhile, so nothing narrows its window.

**Not measured:** the finished build on real processes, 24 servers, starved machines, and what the windows cost a call in calm.

## 24 servers, in turns with 0.6.0

77408abc has the windows and the gate, but not their last mends. 24 servers shared 12 cores of an idle machine, and 48 clients of the same build had the other 20. Both builds were given the rates that suit
0.6.0's capacity of 80,000 a second, after 45 s of warming. Each scene was watched for 25 s, and + means that over 1% of the calls still failed then. The cells have the three runs, and no checked answer was wrong.

| Scene | | 0.6.0 | 77408abc | Aim |
|---|---|---|---|---|
| 200,000 a second | Goodput, thousands | 11, 29, 37 | 72, 68, 75 | 0.9 of the build's own peak, which was not measured |
| | Failing afterwards, s | 18, 13, 9 | 3, **21**, 2 | 2 |
| | Calls relayed | 558,266; 274,218; 5,994 | 12; 44; 34 | |
| All pause for 8 s, at 52,000 | Calls failed afterwards, thousands | 582, 722, 923 | 158, 70, 68 | |
| | Failing afterwards, s | 25+ in each | **13, 18, 15** | 3 |
| All restart, at 52,000 | Failing afterwards, s | 25+ in each | **25+ in each** | |
| | Goodput by then | 115, 180, 151 | 11,163; 7,874; 9,401 | |
| | The last server is ready, s | Not while watched | 36.5, 35.9, 36.7 | |

Goodput no longer collapses, but recovery is far slower than in the simulator, whose servers have no code to compile. Why calls fail for so long after a pause has not been traced.

## What is left

- `ExtraRequests` and `HedgeBudget` remain. They bound waste at lateness of a millisecond, which no window sees. `LineLimit` remains too, since no server sees the writes that wait behind one item.
- A read still demands a new lease when both witnesses have been silent for 200 ms, and a server that is silent for 500 ms still has its writes recalled, even if all are. Both now pass a window.
- Windows hear nothing of a full network or of a starved client. So the known issues of calls that end late and of a starved client's processor time are as they were, and their tests still show them.
- Feeds' requests pass no window. Each reader has one round at a time.
- With 200 clients, some get a far smaller share than others for seconds.
