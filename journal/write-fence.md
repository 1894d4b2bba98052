# A fence at the home ends late writes

A caller gives a write up, and writes the item through another connection. The first gateway then makes the old write, and undoes the new one.
Four fixes had the gateway guess whether its caller was still there: from its [own pauses](paused-gateways.md), and from [how the socket closed](bugs/a-gateway-retried-for-callers-that-had-gone.md). Each guess had a hole.
The last one found: with two small commands waiting behind a `ZREM`, the gateway stopped reading, saw no wait, and deleted a later put 7 times in 7. Another had no remedy in the gateway at all, since a backlog whose caller closes and reads on looks exactly like a pipe.

The gateway cannot know whether the caller has gone. But the home knows what matters, which is whether anyone has written the item since.

## The rule

A write says which connection it came on, and the earliest time at which its caller may have given it up: its **fence**, 0.1 s after the socket was last empty. The home refuses it if another connection's write of the item began after that. `WriteFence` has the invariant.

The first sketch was "refuse if the item's version is above the fence, and is another connection's". Checking it against each case changed it:

| Case | What went wrong | What was built |
|---|---|---|
| A busy item, or a failover | Writes that queue commit late, so each would refuse the next | Compare when the other write *began* |
| A pipeline that writes an item twice | The home knows clients, and one client serves many connections | The row keeps a mark: the last connection, and the latest beginning. It is a receipt with a negative id, so no format changed. |
| A delete of an item that is not there, and then the old put | Such a delete leaves the version alone | Every receipt counts |
| Adds | 200 bookings of one locker would refuse each other | A write that only adds is not fenced |
| Expiry | It is a write, and would refuse a heartbeat that had waited | It carries the mark over |
| A pause of over 30 s | The home has forgotten the later delete | What is forgotten counts as another's write |
| A pipe of minutes | Its socket is never empty, so it would be older than the home remembers | At first no request counted as older than 15 s of the gateway's running. That was [a hole](#pipelines-that-outlast-the-homes-memory). |
| Folded puts | The home never sees the later put, if it is folded into the one that waited | Such a pair is not folded |
| A drop that waited | It has no single row | Each home keeps the same for each layer, and a late drop asks them all before it begins |
| A write that waited, and another's drop | The rows are gone | The cut names its caller |
| The servers' clock leaps, or drifts over a long pause | The fence, converted now, is too late | It is converted by the replies nearest to its time (`PastClock`) |
| A refusal of a write in doubt | It leaves no receipt, so an earlier copy might pass | A write's fence only rises, and so does the mark |

## Wrong guesses

- The first conversion of times ignored drift. The simulator's clocks differ by percents, and a pause of 100 s let the old delete through.
- The second allowed 5% of the write's age. A pipeline that had run for 12 s then reached half a second into the past, and its `DEL` was refused for what the pipeline before it had written. The comparison with real Redis showed that, once.
- What a home knew of each layer was at first not replicated. A replica that had just restarted or moved would have refused a pipeline's `DEL` for that pipeline's own writes.
- A late drop was at first tested only before it closed the homes. A paused gateway releases the drop and the later put together, so the put was saved between the test and the closing, and deleted: 2 times in 18 on real processes. The drop is now tested again once all homes are closed, and called off.
- We meant to delete all watching of the socket. A caller that waited and closed has been promised that the gateway stops trying, so that stays. It is now a comparison of two times that the fence needs anyway, and no safety rests on it.

## Options not built

| Option | Why not |
|---|---|
| Take the last time at which the connection was seen open for the fence | A caller that waits would never be refused. But one that times out on a shared Redis connection, or behind a proxy, does not close. |
| Answer "saved" for an overtaken put, as for a folded one | No refusals. But it needs a free version below the later write's, and is wrong if that was a patch, had a condition, or was told that the item did not exist. |
| One client id for each connection | An item with many callers would gather a receipt for each. |
| Refuse any write that has waited | Every pipe, and every failover, would fail. |

## The price

A caller that still waits can now be refused, if another has passed it by over 0.1 s on the same item. Three servers and a gateway shared 16 cores with far more work than they had room for, and callers wrote in a closed loop for 5 s:

| Callers | Items | Write | Saved | Refused by the fence |
|---|---|---|---|---|
| 8, on a gateway that had just started | 1 | put | 279 | 6 |
| 64 and 256 | 1 | put | 4,575 and 24,817 | 0 |
| 8, 64 and 256 | 1 | patch of a field | 271, 524 and 915 | 0 |
| 256 | 1 | add | 1,041 | 0 |
| 256 | 1,000 | put | 33,651 | 12 |

That looked small, but a model testing as a user, on a machine with seven times more work than cores, had 30 of 41 patches of one item refused, and 333 of 656 across two kills. 0.6.0 refused none. There were two causes, neither of them a late write:

| Cause | Change | Refused in that test, without a fault |
|---|---|---|
| Each thread of a gateway had a line of its own for an item, and the shorter passed the longer | All writes of an item go to one thread | Still 15 of 32 patches, and 196 of 400 commands of two pipelines. Across kills, 0 of 281 patches. |
| Requests that had waited in their sockets together each seemed to begin when the gateway came to it, after the others' fences | A write began when the kernel last got data for its socket | 0 of 70 patches, 4 of 400 commands, and 160 of 20,000 writes of two overlapping batches |

These are single runs. A last one across kills, at twelve times more work than cores, still had up to 22 of 972 patches refused by the fence, and 768 as overloaded.

Each row that a gateway has written holds one more receipt, of 25 bytes, for 30 s. Each thread of a gateway wakes every 10 ms.

In return a pause refuses only the writes that would do harm, and closes no connection. `HangUp`, `StaleInput`, `AcceptQueue`, `Pauses` and `TransitLimits` are gone, though what replaces them is longer.
The case above now undoes 0 puts of 4 on real processes.

## A conflict counted as a later write

One seed of 2,000 refused a write with no fault at all. It had waited 117 ms behind others of its item, and meanwhile a Java client's condition had failed. The fence took that conflict's receipt for a saved write.
It now passes over conflicts while the item exists. Without an item it still counts them, since a client's receipt replaces its last one, and that may be the only trace of a delete.
Leaving a mark with every conflict would be exact, but would change how commands of older clients are applied.

## Pipelines that outlast the home's memory

With the horizon of 15 s, a write that lay deeper in a pipeline was made blindly. On real processes, twelve commands waited behind 95 s of others on an open connection. Five undid what another gateway had saved in the first second. Now none does, and the three whose items nobody had touched are made.

| Way | Verdict |
|---|---|
| Refuse whatever is older than the home remembers | Every slow pipe fails after 30 s. |
| Read ahead, so that ages are exact | They are then exact, and just as old. |
| Date input by when it reached the gateway's machine | The same write undoes the same put, from the caller's socket. |
| Hold the homes' forgetting back while a backlog lasts | 50 bytes for each write of the cluster, for as long as one caller likes. |
| Keep deletes by a hash of the name | With 1,024 slots and ten deletes a second in a home, a minute fills almost half. |
| Send the true date, and keep for each layer who last wrote and who last deleted | **Built.** The home had half of that for drops. |

A row that exists needs no memory, since its version says when it was last written. What expires is whose write that was, and that a missing item was ever there. `LayerFences` answers both for the whole layer, for ever, in 256 entries and one for the rest.
An expiry and a drop count as deletes. A write is refused only if both its row and its layer say that it may have been passed.

That alone would refuse a long pipe's new items in any layer where others delete. But two sockets hold only so much: 4 MB at the sender, and what the receiver's has grown to. So input was still unsent when the gateway had that much less read.
A request now counts from that time, or from 15 s ago if that is earlier, which allows for a library's own queue. `redis-cli --pipe` of 1.5 million new members took 245 s on a machine with six times more work than cores, beside 1,356 deletes in its layer. The fence refused none. 1,396 failed as overloaded, and 0.6.0 was not run beside it.

The first version added the saved record up again on loading, where it should have copied it. That dropped a time which could not matter, and 5 seeds of 40 found replicas that differed. It had landed on scenarios alone, without seeds.

## Drops that are held up

Both suspected holes were real in the simulator, and neither was tried on real processes. The fence was not logged, so a new leader of the layer's own home went on untested. And a drop that came promptly was not tested if its closing stalled, or its first round took under 3 s.
The fence is now logged. A drop is tested once no range has answered it for 0.25 s, and always by a new leader. Testing every drop would close the rest, but a layer that is always written could then be dropped only within 0.1 s.

## Callers that still wait

The fence refuses writes that 0.6.0 made. The tempting cure is to ask, on a refusal, whether the caller is still connected, and if so to send the write again with a new date. It is a few lines, and ends every such refusal.
It was not built. A caller that waits and one that has timed out on a shared Redis connection, behind a proxy, or in a race of promises, are the same on the wire. The cure would let the second kind undo later writes, as in 0.6.0.
So a write that another has truly passed stays refused, and the manual states that as the rule. Two causes were not of that kind:

| Cause | Change | Result |
|---|---|---|
| A home dates a write by when it reads it. One that lay in a paused server's socket seemed new, and refused the item's next write. | The server turns back a request that comes 50 ms later than its gateway expected, once. It is sent again with its true wait. | On real processes, 36 of 36 later writes were made across a pause of all servers. |
| Patches of different fields overwrite nothing. | A mark has a fence for each part (`PartFences`), in 18 bytes each. An item that is only put, or only moved, needs none. | 16 connections that patch a field each: 0 of 527 refused, 490 of them across two kills. |

For the first, the gateway could have sent a bound on the date instead. But its idea of the servers' clock is too low after its machine has stood still, and a date that is too low lets an older write through. A wrong limit on the transit only costs one more attempt.

For the second, a time to live was at first a part like the others. The test on real processes showed a late one of 0.1 s deleting an item that had since been moved. It is now stopped by any later write.

Two pipelines of one item had 0 and 46 of 800 commands refused across two kills, in two runs, where an earlier one had 197. No change explains that: it depends on how far apart the two begin. Two overlapping batches had up to 22 of 18,000 refused. A gateway of 0.6.0 refused none.

## What remains

- Two writes that lie unread together may each be the later one, so the second to be made is refused. A starved gateway that had just started refused 16 of 255 puts of one item. After a pause of 2 s, 24 of 54 later writes were refused, as 0.6.0 refuses all.
  The kernel knows when a socket last got data, which would date the last request in it exactly. That needs the decoder to say that nothing follows, also under TLS, and has not been built.
- A pipeline that takes over 30 s to empty its sockets has its new items refused, if others delete in their layer.
- A request that the network has held looks new. So does one that its caller's own queue has held for over 15 s. A prompt drop goes on.
- Before `meander upgrade` no fence is sent, and a gateway refuses what has waited through a pause.
  Requests then carry no limit on their transit, so a pause just before the socket is not caught: that was 4 writes in 1,600 [in the first design](paused-gateways.md).

The cost of the fence, and of handing each write to its item's thread, has not been measured on quiet cores.
