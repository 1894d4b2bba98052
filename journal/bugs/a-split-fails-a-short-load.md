# A home's split failed a load at once, if its timeout was short

**Found by** a model recording every kind of call, with a timeout of 3 s.

**How it showed.** Writes ended as `overloaded` after 0.1 to 0.6 s: "the home's leader is new".

**Cause.** The client stops repeating a refused insert when too little time is left for the server's queue, so that it does not end in doubt. That was under 3.4 s, which with a shorter timeout is always.

**Fix.** It keeps back half of the timeout at most. It keeps back nothing once a part of a split home has taken the insert, since giving up then leaves the call in doubt anyway.

**Test.** `BulkInsertScenarioTest.aLoadWithAShortTimeoutWaitsForAHomeThatIsBrieflyBusy`.

**Cost.** With a timeout under 7 s, a load in a lasting overload is likelier to end in doubt.
