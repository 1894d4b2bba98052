# The holders changed, and changed back

**Found by** a model testing durability, on real processes, from [an argument in the journal](../dead-peers.md#what-is-still-open).

**What happened.** A's disk is copied. Three servers join, and are a quorum with A and B, who save 155 writes and die. The three are drained. A starts on the copy and is confirmed, and answers have 140 wrong items.

**Cause.** Too few peers had seen A stop, so it took the cluster's word. That counted if the recorders had the fingerprint of its last beat, and they had it again.

**Fix.** The cluster's word [confirms nothing](a-restored-zone-confirmed-itself.md), so the fingerprint is gone. A count of changes in it would have closed only this form: if all peers see A stop, they confirm it themselves.
So servers that have joined or left since the disk's own list count as away when they are silent.

**Cost.** A server may wait if another is dead, others were removed while it was down, and none of its peers has run throughout.

**Test.** `HiddenWritesScenarioTest.aPairWhoseRecordersHaveComeAndGoneIsWaitedFor`, in both forms.
