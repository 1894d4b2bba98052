# After a pause of the servers, a busy gateway never came back

## Found by

A model testing the main job at its limits.

## How it showed

15,000 connections each kept one call in flight through a gateway with a heap of 256 MB. All servers were stopped for 6 s. From then on the gateway refused 9,400 calls a second and served none, for as long as the callers kept asking. The servers were idle.

## Cause

Once its links had closed, every call was refused at once, so every connection was ready in every pass of the loop. A pass took 1.6 s. A new link needs one to connect, one to greet and one for a ping's reply.
Four timers went by the loop's clock, and each alone would end the link first: the dial's 1 s, the ping's 3 s, the 3 s of silence after which `Calls` closes a link, and the greeting's 10 s. `Attention` already kept a thread's lateness out of the verdict on a server, but not out of these.

## Fix

Two rules, since either alone leaves something.

- **A thread's own lateness never counts against a server.** `Calls` has an `Attention` of its own, whose tick is its sweep, so there is no further timer. Pings and the silence of a link go by it, and so does a lost call in `FailureDetector`. Other calls still end at their callers' deadlines.
  Dials and greetings use `Timeout`, a chain of timers of 100 ms with a pass between any two.
- **Callers get 10 ms of each pass** for beginning requests, and then wait in a line (`CallerLine`). With the first rule alone a link would open after 5 s, and every reply would wait 1.6 s to be read.

We first thought of bounding the sockets that one poll returns. But epoll hands ready sockets out in turn, so a link would still wait behind all callers. Reading a request is the small part, and a caller whose request waits sends no other.

## Cost

One reading of the clock for each request. On four cores that the servers, the gateway and the load all shared, in one run each: 0.7.0 served nothing after the pause, and this build served calls again within 4 s and refused none as unavailable from 6 s on.
It then served 400 a second, and 800 before the pause, as 0.7.0 did. That heap is nearly full, and the fall was not traced.

## Test

`HeldUpCallsTest`, `CallerLineTest`, and `DialTest.aThreadThatIsHeldUpForLongerThanADialMayTakeStillConnects`.
