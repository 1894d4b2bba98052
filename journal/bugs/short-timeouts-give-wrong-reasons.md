# Calls with a short timeout gave the wrong reason for failing

**Found by** a model testing the clients, and one testing the core under faults.

**How it showed.** With a timeout of 0.7 s and two servers away, writes ended `overloaded`: 386 of the first 1,000 in the simulator. And a get failed with "was never where its home said it was", which reads like a lost item.

**Cause.** A write that timed out unsent was called overloaded if the next server to ask had just been heard from. While a home has no leader, that is any surviving follower, and the writes wait behind the one that
looks for the leader. The get had found a write that its home had logged and its ground had yet to take, and had asked again until its time was up.

**Fix.** An unsent write is overloaded only if its home has a leader and a majority in reach (`Lanes.hasLeader`). The get says which range has yet to take the write.

**No bug: a get that needs a range which is down.** It fails if the range that the item is moving to has no majority, though the home and the old ground are alive. That range is then the item's ground: it may have stored the
write and shown it to an earlier get, so the old state would be stale. Nor can the home give the new state, whose version changes if that range refuses it as below its floor. Once the item has arrived, the home answers by itself. A range that answers reads and refuses writes is [another matter](full-disks-fail-gets.md).

**Writes that waited behind a refusal.** A home needs up to 0.4 s to ask all of a range's replicas before it refuses a write. The item's next write was then sent with less time than that left, and ended `outcome_unknown`:
228 of 1,000, from 6 s after the loss. It had been waiting when that refusal was given, so the refusal holds for it if it needs the same ranges. With under a second left it now shares it, unsent (`Writer.refuseWithFollowers`).

**Writes whose whole timeout is shorter than that.** From cluster version 4, a request with under a stall's time left says how long its client can wait. The home then hands back the writes that still wait to hear of their ground.
The client refuses those whose time is nearly up, and sends the others again. Repeating the home's last verdict at once was not chosen: it would refuse writes after the range was back.

**Cost.** A write with under a second left is not tried, though its range may have returned just then. One that waits for a change of leader is refused up to 0.1 s before it would have ended in doubt.

**Test.** `ShortTimeoutScenarioTest`. Its get failed before, and its writes ended `overloaded` in each of the six cases.
`writesOfOneItemAreRefusedLongAfterItsGroundHasLostItsMajority` failed with timeouts of 0.7 s and 0.2 s.
