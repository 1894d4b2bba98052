# Bulk inserts lost their order with the same client's calls in doubt

**Found by** running the scenarios of writes in doubt with `load` in the place of one call. 0.4.0 did not have it.

| A client's calls | What a late copy of the first did |
|---|---|
| A put in doubt, then a `load` of that item, saved | It replaced the loaded item. |
| A `load` in doubt, the servers' clock goes back, then a delete | It inserted the item, once the clock had caught up. |
| The same with a drop of the layer | The same. |

**Cause.** A late write is stopped by a receipt of the same client with a higher stamp. An inserted row has no receipt, and the client did not stamp its writes above an insert in doubt.

**Fix.** An insert carries the highest stamp of its client's writes in doubt. A home that has not forgotten that stamp turns it away, and the items go as ordinary writes, for about `notes.retention-ms`.
For 20 minutes after an insert ends in doubt, all of the client's stamps exceed it. A drop cannot, so it is refused as `unavailable` while the clock is far behind.

Listing the items of an insert among the client's doubts was not built: six batches would overflow that list. The tests are in `VersionClockScenarioTest`.
