# One large value ended the watches of a gateway, also those of other layers

**Found by** a model testing watches on real processes.

**How it showed.** 200 callers each watched a shared layer and one of their own. A value of 1 MB ended hundreds of watches with `overloaded: the client is not reading its answers`, and an unrelated one too. 0.5.0 did the same.

**Cause.** Each set of layers has its own reader, so a server sends the value once for each, on one link. It refuses every read of the history while that link is full, and the client took the refusal as final.

**Fix.** That refusal names its cause, and the client asks again until its time is up. A server that has too many feeds still refuses for good.

**Cost.** The copies still share the link, so a neighbour's events wait for them: up to 4.7 s behind 200 MB, on three busy cores.

**Test.** `WatchNeighbourScenarioTest.aValueForManyReadersEndsNoWatch`.
