# A paused gateway changes nothing for requests that waited

[The write fence](write-fence.md) has replaced this design.

A caller gives up on a gateway that stands still, and goes on through another. When the first woke, it ran the old request, which undid later acknowledged writes
([the bug](bugs/paused-gateway-runs-an-abandoned-drop.md)). Neither HTTP nor Redis says when a request was sent.

## The measure

32 callers each put their own item in a closed loop, against three servers. The gateway gets `SIGSTOP` at a random moment. Each caller gives up after 1.2 s, hangs up, and
puts a new value through another gateway. After `SIGCONT` the items are read. Servers and gateways shared three cores of a busy machine.

| Gateway | Pauses | Requests given up | Later writes undone |
|---|---|---|---|
| 0.4.0 | 10 | 320 | 49, in 7 pauses |
| Refuses stale input, and sends nothing that its client held (commit 1b4665b8) | 50 | 1,600 | 4, in 3 pauses |
| Also has the servers turn back a late request | 150 | 4,800 | 0 |

## The first design, and its holes

The plan was: after a stall of over a second, reset the connections that have unread bytes, and those waiting to be accepted.

| Hole | What was built |
|---|---|
| A pipeline has been read already, or a `GEOADD CH` is between its read and its write | The check is where a call to the cluster starts, not where bytes are read (`Connection.change`). |
| A full socket leaves more of a pipeline in the caller's kernel, which sends it after the pause, even once the caller has gone | A connection with input stays stale until it has been quiet for a second, and is closed at its first write (`StaleInput`). |
| A write waits in the gateway's client, or is sent again after the pause | The client sends nothing that began before a pause. Replies to earlier attempts still count. |
| The pause comes between the client's check and its socket | Each write and drop carries a limit by the server's clock (`TransitLimits`). |
| A stall measured on a working thread includes a long turn, and a large batch could refuse itself for ever | The thread that accepts connections keeps the beat, so only a pause of the process counts (`Pauses`). |
| Netty does not say when its queue of new connections is empty | It is once a turn of the loop has accepted none (`AcceptQueue`). |
| A reset leaves a caller that still waits in doubt, and fails harmless reads | Writes get `unavailable`, which is true, and reads are answered. |

The fourth was first meant to stay, as a window of microseconds. That guess was wrong: a loaded gateway spends much of its time in such windows, and 3 pauses in 50 hit one.

The limit has two traps. The clock is read after the check, so a pause between the two would give a fresh limit; the first request after any pause is therefore sent as late already, and meets
the check again. And a link that takes over a second would carry nothing, so a refusal without a pause gives that server twice the round trip as slack, for 10 s.

At first any input at all asked for a quiet second. A Redis connection that went on reading three times a second then stayed stale for good: its next write was refused
6 s after the pause, and would have been an hour after. Only a full socket keeps input waiting at the caller, so the second now applies from 1 KB on. A connection that never rests still has one write refused.

The limit was also tried under TLS, with 24 callers on HTTP and Redis. Four pauses of the gateway refused 58 writes, none of which happened, and the last within 0.1 s of the wake. Pauses of each server in turn refused none of 7,206.
Five more pauses undid none of 120 later writes. In the simulator, round trips of 1.1 to 2.4 s refused nothing, nor did one of 1.2 s through a relay. But up to one write in five was sent twice.

## Options not built

| Option | Why not |
|---|---|
| Refuse a write whose caller has closed its side | It would catch shorter pauses. But `nc -N` and other half-closing callers would be refused by a race, and many callers give up without closing. |
| Refuse input by its age | A mass insertion keeps input waiting for seconds with nobody giving up. |
| A new client after each pause | Every thread would fetch the whole map after a long collection, and forget which writes are in doubt. |
| The home refuses a stamp older than the item's version | Busy items would restamp without end, and retries in doubt would end unknown. |
| A threshold under a second | A starved machine would refuse good writes. |

A busy gateway counted no pause: 400,000 piped `GEOADD`s and five batches of 10,000, beside six spinning processes on the same three cores, lost no connection. The servers refused 184 as overloaded.

## What remains

`docs/http.md` lists it. A caller that gives up on a gateway that is running, or paused for under a second, has a write in progress, as with any server. A request that the network holds looks new,
and that is also what a paused machine's callers leave behind: their kernels send it again after the pause. A machine whose clocks stop sees no pause; the server turns its late request back, but it sends that again.
Before cluster version 3 requests carry no limit, so the second row of the table applies. Only a condition from the caller ends all of these.
