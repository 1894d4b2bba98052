# Deleting the callers' clocks

## The problem

Two layers guarded reads against a machine that is paused with its clock stopped. In the [first](stopped-clocks.md), a client and a server checked each other's monotonic clock. In the
[second](bugs/two-stopped-clocks-stale-answer.md), servers keep a causal clock, and a second replica witnesses each lease. The first stayed for cluster version 1, and 0.5.0 has no such version.
It cost pings to every replica after 2 s of quiet, a lease's round trip for a link's first read, and a rule that kept gateways from the server beside them.

A review had concluded from reading that the second layer covers all cases of the first. We checked that rule by rule.

| Rule of the first layer | What it caught | What catches that now |
|---|---|---|
| A lease must be good by the caller's clock (`Arrival`, `RemoteClock`) | A server that wakes and trusts its lease | The witness, or else a lease that is newer than the request |
| A caller on the server's machine proves nothing | Both pause together | The same. The witness is on another machine. |
| A reply of several ranges must come soon (`good_for_nanos`) | A server that wakes, and applies a departure before its arrival | The departure brings a causal clock that is past the other range's lease |
| A chase asks a server for the time | A client that sleeps past the retention | The causal clock in the fetch's reply |
| A window of notes must hold by a server's clock (`Stopwatch`) | A client that sleeps between two replies | The causal clock, **unless that has gone back** |

## The case that was not covered

`Stopwatch` named each clock by its server's start, so it failed a search whose servers had all restarted. The causal clock resumes from the last one that was logged. If the logs hang and the machines then lose
power, it resumes from before the search began, and later moves seem older than the first reply.

The scenario hangs all logs for 20 s, begins a stream, pauses the client, reboots the servers and moves the items. In a second form one server is paused instead of rebooted, and vouches for the others with its old clock.

| Code | Result in the six runs |
|---|---|
| Both layers | The stream fails |
| The first layer deleted | The stream ends normally, with **23 of its 60 items** |
| Deleted, with the rule below | No item is missed |

The clock already leapt by a day when a server was confirmed with a voter silent and no peer that had run throughout. It now also leaps when a server starts and a fellow voter is starting too, or it has no peer.
A lease rests on a majority's clocks, so one voter may lose its clock but two may not.

| Not chosen | Why |
|---|---|
| Leap only after a reboot, since the machine's uptime carries the clock over a restart of the process | This was built first, and was wrong. The uptime lacks what the clock has caught up after pauses. With each machine paused in turn while the logs hung, and then only the processes restarted, the stream again ended normally with 23 of its 60 items, in three runs of three. |
| Leap whenever no peer has run throughout | It misses the second form. And a server that returns after a long absence would end every running search. |
| Say that a reply was read at the last *saved* clock | With a full disk, every search of several replies would fail once the retention had passed. |
| Fail a search when a witness's token changes | Every rolling restart would end the running streams. |
| Keep `Stopwatch` | It needs `RemoteClock` and `KeepAlive`, which are most of the layer. |

**Cost.** When two voters of a range start together, the searches of several replies that are running anywhere fail once. Restarts of one server at a time cause no leap. The third row of the first table also holds if the other two servers reboot after the move, since a departure is logged with the causal clock. Its scenario fails in four seeds of six when leases have no causal end.

## What went wrong

- The pings had also kept a link open to every replica. Without them a get took 650 ms in place of 450, in a scenario with a round trip of 200 ms, when it was the first to use some replica. A client now pings each replica of a range once, at its first read there.
- That moved a test of hedging from 2.3 to 3.2 ms, in one seed of 16. A read that was reviewed a moment before it was due had always waited half its age for the next review. It now waits only for the rest.
- The fake servers of the client's tests had kept no causal clock, so those tests had run as cluster version 1.

## What is left

For the roll from 0.4.0, a client still sends its clock to a server that shows cluster version 2, and a server still stamps its replies to a client of protocol 2. Neither reads what it gets. The product's code is 564 lines shorter.
