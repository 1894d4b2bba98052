# Stopped clocks: leases and windows through the pause of a machine

The callers' clocks that this page chose have since been [deleted](deleting-callers-clocks.md).

## The problem

A hypervisor that pauses a machine may stop its monotonic clock. The server then wakes and trusts a lease that ran out long
ago: in 7 of 10 such pauses, searches showed an item's old place after its move was acknowledged. The docs called it an
assumption. A client has the same hole: it asks for notes back to its query's start by its own clock.

A stopped clock only ever shows too little time. So everything that *waits* by a clock (a leader for a grant, a range before it
forgets notes, a voter's age of backing) was already safe. Only what *trusts* by a clock needs a second one.

## Options for the lease

| Option | |
|---|---|
| Compare with the wall clock, or `CLOCK_BOOTTIME` | Both can stop too, and are set right only some time after the wake. |
| Notice the gap in the peers' batches | The query may be read before any batch. |
| A read index for every query | Right with any clocks, but a round trip and a leader's work for every query. |
| The caller's clock, from an earlier request that arrived before the lease was asked for | Free on a busy link. But the gap between that request and the asking is lost from the lease: with leases up to 1.1 s old on an idle range, a client would have to ping about twice a second. |
| The same, crediting that gap by the server's clock | Chosen. The server's clock cannot overstate the gap by more than the drift, so a reading 2 s old costs 0.1 s of the lease, not 2 s. `RemoteClock` is this one inequality. |

A link with no reading from before the lease waits for a new one: one round trip between servers, shared by all who wait. The
client pings the replicas of ranges that it has read in the last five minutes, after 2 s of quiet, so only its first query
pays. It pings *all* their replicas, since a link that is first used in a failover would wait for the election.

**One machine.** A caller on the server's machine stops with it. Requests carry the kernel's boot id, hashed. Such a caller always
waits for a new lease, so the client prefers the other replicas, which costs only the ordinary round trip. A server that has never
heard a peer on another machine trusts local callers: a local cluster stops as a whole. It still checks their clocks, which covers a
process that is frozen with a clock of its own.

## Windows of notes

The same class, the other way round: replies carry the server's clock, and a reply is merged only if its window reaches back to
the query's start by both clocks. The hard case is a server that had not replied before the query began.

| Option | |
|---|---|
| Ask such a server for all its notes | No round trip, but 27 s of notes on every first contact, and no help against a pause longer than that. |
| The version clock, which all servers share | It jumps, and nothing bounds its skew. |
| Start the query again | A stream cannot. |
| Hold the reply, and ping a server whose clock is known | Chosen (`Stopwatch`). One round trip, once for each such server. The first reply needs none: the query may as well have begun when that was read. |

Clocks are named by a random id for each start of a server, not by link, so a stream outlives a reset of its connections.

## What went wrong

- **"Good when the request was sent" is not enough for a reply of several ranges.** A request can be sent before the pause and read
  after it, when the server has applied a move's departure but not its arrival: one reply, no note, no item. Such a reply now says
  for how long after the sending its leases were good, and the client drops it if it came later. Dropping alone would starve a slow
  link, so after two the client asks for one range at a time. A caller on the same machine always gets one at a time.
- **A reading from before the client's own pause** made the next query look as old as the pause, and it failed for outlasting its
  notes. A reply that misses by its own server's clock now gets a second opinion.
- **A request that waited a second for a lease** doubled that into the window's slack, and the next request was refused for outlasting the
  notes. The slack now follows what the window fell short.
- The simulator's first timers were delayed by the whole pause twice.

## What was left

This was closed later, by [witnesses](bugs/two-stopped-clocks-stale-answer.md).

If the caller's machine and the server's both stop, within one query or the 8 s for which a reading is kept, neither can know.
Only a round trip for every query would close that. Two machines cloned from one memory image share a boot id, and count as one.
A server that has never heard another machine could also be wrong about that, if its range moved off the machine while it was cut off,
and the machine was then paused within that lease.

Witnesses do not depend on the boot id, so they close the case of clones too (`anAnswerIsCurrentAtAServerThatHasHeardNoOtherMachine`). Clones still count as one machine
when cores are shared out, and a client on a clone of a server's machine pays as one beside it does.

## Checks

On real processes, a preloaded `clock_gettime` hid a SIGSTOP from one of three servers while an item moved. The other two were frozen
just before it woke, with twelve searches waiting. Release 0.2.0 gave the old place in 4 of 6 pauses. Now the searches waited in all 6,
and a search after the thaw was right. Sending the search only after the wake showed nothing in either: by then the server had applied
the entry from its socket.

`SuspendScenarioTest` catches each of `caller-clock`, `same-machine`, `late-reply` and `window-witness` in `sim/mutate`. It missed the
last at first, since only the first reply after the pause is at risk. `MovingItemsTest` catches `chase-witness`. The cost in processor time was not measured.
