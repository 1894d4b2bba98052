# One call of `drop` in Python or TypeScript dropped the layer twice

**Found by** a model testing the clients and connectors.

**How it showed.** The reply was lost, another program filled the layer, and the client's repeat deleted the new items. nginx does the same to a plain `DELETE`.

**Cause.** Both clients repeated a request that had no name.

**Fix.** `POST /v1/layers/{layer}/drops` gives the name that the Java client already gets first, and the `DELETE` takes it.

| Option | Verdict |
|---|---|
| Send a drop once | Every drop that meets a fault, or takes long, ends in doubt, and a proxy still repeats it. |
| An `Idempotency-Key` as the drop's id | A home keeps only a layer's recent drops, and a key does not say how old it is. A late repeat would look new. |
| The server's name, with its stamp | Chosen. A later drop stands in for it, and one that is older than the home's memory is refused. Servers need nothing new. |

**Cost.** One more request for a drop. Through a gateway of 0.7.0 the clients send a drop once, and report a lost reply as `outcome_unknown`.

**Test.** `LateRequestScenarioTest.aNamedDropHappensOnceThroughOtherDropsAndLeaders`, `PolicyOverHttpTest.allRequestsUnderOneNameDropOnce`, and each client's test of a drop whose reply is lost.
