# A follower's refusal passed for its leader's

**Found by** a model hunting for failed calls in the simulator, as a zone returned.

**How it showed.** In 2 of 88 runs a write was refused with "no majority", with over 9 s left, within a second of a cut's end. Its home had a majority and was changing its leader.

**Cause.** A replica that does not lead gives its home as a hint, and a client takes "unavailable" without a hint for the leader's final word. But a reply carried each hint only once.
So of two writes of one home in one request, the second was refused on the word of a replica that had been cut off.

**Wrong guess.** We first blamed the client for passing over replicas that had only just fallen silent. That was [a bug too](a-home-believed-its-own-replica.md), but not this one. A trace of the replies showed the missing hint.

**Fix.** "Unavailable" keeps its hint (`WriteReplies`). That mends released clients too.

**Cost.** About 100 bytes for each write that a home without a majority refuses.

**Test.** `ZoneReturnScenarioTest.aClientDoesNotTakeOneReplicasWordWhileTheOthersHaveOnlyJustFallenSilent`, with 50 writes.
