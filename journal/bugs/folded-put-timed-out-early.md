# A put that was folded with older ones timed out with the oldest

**Found by** a model testing the clients, from reading the code.

**How it showed.** In an outage, a put made 0.2 s ago ended as `outcome_unknown`, with a timeout of 10 s. So did one whose reply was on its way.

**Cause.** The put that stands for earlier puts of its item took the deadline of the oldest, and all ended together.

**Fix.** When that deadline comes, only the puts whose own time is up are taken out and end (`PendingWrite.takeLate`). They are in doubt if the put that stood for them is.
Folding only puts of about the same age would have been simpler, but a busy item's queue would then grow whenever writes are slow.

**Cost.** None.

**Test.** `eachFoldedPutHasItsOwnTimeout` and `aFoldedPutInFlightOutlivesThoseThatItStandsFor` in `WriteTest`.
