# `explain` left out a server that the search had been sent to

**Found by** a model testing the core, which compared `explain` with the client's packets.

**How it showed.** For 20 s after a restart, 77 searches of one run went to that server too, and did not name it. It owned the ground, and the answers were right.

**Cause.** A warming server gets copies of reads, so that its code is compiled before anybody waits for it. `Replicas.mirror` sent those without telling the call's `Trace`.

**Fix.** The copy counts as a request, and its server is listed. It is kept apart from the servers that a call prefers for its further pieces, so routing is as before.

**Cost.** None outside those 20 s.

**Test.** `ColdStartScenarioTest.aSearchExplainsThatItSentACopy`.
