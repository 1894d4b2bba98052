# A home took its own replica's word for a lost majority

**Found by** one of 40 seeds of `ZoneReturnScenarioTest`. A change of timing then hid it from 160 seeds, so it was scripted.

**How it showed.** A server that had just come back with its zone refused a write with "no majority; n6 is out of touch with n4, n5". Those two were serving the range.

**Cause.** The home asked all three replicas. Its links to the other two were still down, so the only answer was that of its own replica, and nobody disputed it. The refusal came before the search for a detour had ended.

**Fix.** The control range's replies say which servers' ground takes writes. That word on another of the range's servers now disputes the claim, and is sent in small clusters too.
We did not let every such write wait out an election, since a real loss of the majority would then leave writes with a timeout under 3 s in doubt.

**Left.** Without a control range, or if both other servers have some range that takes no writes, the write is still refused at once.

**Test.** `ZoneReturnScenarioTest.aHomeDoesNotTakeItsOwnReplicasWordForALostMajority`.
