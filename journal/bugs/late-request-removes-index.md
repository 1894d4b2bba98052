# A gateway that woke from a pause removed a newer index, and lifted a newer protection

**Found by** a model testing the clients and connectors.

**How it showed.** A client gave up on `drop_index` after 3 s, repeated it elsewhere, and built the index anew. The first gateway then woke, and removed it.

**Cause.** A change holds only at the revision that was read before it. But the gateway read the revision after its pause.

**Fix.** Between that read and the change, the request's age is tested. One that is over a second old, or whose caller has gone, is refused, unless it would change nothing. Refusing only if the table had changed since would be more exact. But a policy's revision has no time, and the indexes' revision rises with every phase of every build.

**Cost.** Such a change may get 503 in a failover. A caller that gives up within a second, without the gateway seeing it, is not protected.

**Test.** `LateRequestScenarioTest.itLiftsNoProtection` and `itNeitherRemovesAnIndexNorBringsOneBack`, and the mutation `late-change`. `oneThatWasGivenUpWithinASecondLiftsNoProtection` is expected to fail.
