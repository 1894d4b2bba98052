# Patches, expiry and drops

A home orders an item's writes but holds only its cell and version. All three features run into that.

## Patches

| Option | Verdict |
|---|---|
| The client reads, merges and writes on condition | What `GEOADD` did: 7 a second from 200 connections on one member, and 68% failed. |
| The home reads the item, and logs it whole | Not built. A position report would cost a round trip more than a put, and log the value again. |
| The ground decides everything | Not built. A condition that fails after the home has logged the move would have to be rolled back. |
| The home logs the patch, and the ground fills in the rest. Only conditions and new fields are checked first. | Chosen. |

The step goes to the old key, where the item is. If the new key is in another range, the ground hands the whole item back, and the
move goes on as any other. A repeat finds the old key empty. My first design answered "done" to that, which is wrong: a deposed leader
would acknowledge a version that a floor had since replaced. So a repeat asks the destination for exactly that version.

A write that fails its check is still logged. It may be the retry of one that succeeded, and so made its own condition false; only the
receipt can tell.

200 connections on one member now did 6,000 `GEOADD`s a second with no failure, from one Python process on a busy machine. In
`bench peers`, on that machine, a pipelined patch of the position cost the servers 81.5 µs and a put 71.2; in the two rounds before,
88 against 91 and 119 against 145. So they are about equal, and a quiet run is still owed.

The simulator's checker took a write for a state. Now each part of an item has a set of possible values, exact unless writes of unknown
outcome lie between. Its first version raised a false alarm on one seed: it forgot that a patch may follow one that inserted the item.

## Expiry

The ground cannot delete, and hiding items from reads needs a clock that replicas share. So a home's leader logs a delete, and the
log decides whether the item is still due. Deadlines lie in an array for each page of a home, made on first use.

| The time from | Why not |
|---|---|
| The leader's wall clock | One wrong clock deletes everything. |
| The median of a home's three replicas | Two of three can be wrong while most of the cluster is right. |
| Monotonic time, counted in the log | Stops while the cluster is down, and a 5% drift is an hour a day. |

So every server's report carries its clock, as an interval over the last round trip, and the control range's leader takes the order
statistics that a minority cannot move. A deadline counts from the upper bound and passes by the lower. Clocks that are 2 s behind at the
write and 2 s ahead later would still delete 4 s early, so expiry waits 2 s more.

Taking out the order statistics was not caught by the scenario, as the bounds then only widen. The mutation that trusts a server's own
clock is caught.

## Drops

A tombstone for the layer in each ground range would cut whole trees at once, but must be ordered against every move in flight, in logs
that do not know each other. A job in the home needs its own guard against late requests. Deleting by ordinary writes needs neither, so that was built first. It has since been [replaced](drops.md).

A harness of that time: three servers on an otherwise idle 32-vCPU machine, beside 10,000 searches and 20,000 new items a second. One run.

| | Query p99, ms | Splits |
|---|---|---|
| Warming up, straight after loading 11 million items; 900 calls failed | 1,360 | 28 |
| Nothing expires | 3.26 | 12 |
| 20,000 expiries a second | 3.31 | 0 |
| Dropping 10 million items, in 155 s | 5.55 | 0 |

Expiry meets its aim of 1.5 times. The drop misses both of its own: 1.7 times, and 155 s for 10. Only the tombstone could reach 10 s.
