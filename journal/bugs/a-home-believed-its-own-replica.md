# A home took its own replica's word for a lost majority

**Found by** one of 40 seeds of `ZoneReturnScenarioTest`. A change of timing then hid it from 160 seeds, so it was scripted.

**How it showed.** A server that had just come back with its zone refused a write with "no majority; n6 is out of touch with n4, n5". Those two were serving the range.

**Cause.** The home asked all three replicas. Its links to the other two were still down, so the only answer was that of its own replica, and nobody disputed it. The refusal came before the search for a detour had ended.

**Fix.** The control range's replies say which servers' ground takes writes. That word on another of the range's servers now disputes the claim, and is sent in small clusters too.
We did not let every such write wait out an election, since a real loss of the majority would then leave writes with a timeout under 3 s in doubt.

**Without a control range,** the write was still refused. So a home whose own replica lacks a majority now also asks the other voters through third servers (`SecondOpinion`). That costs up to four small calls for each range and round.
No refusal waits for the answer, so a slow relay may still come too late.

**The client had a twin.** It took one replica's word while the two others had been silent for only half a second. A voter that was heard in the last 3 s now disputes that word.
The test is `aClientDoesNotTakeOneReplicasWordWhileTheOthersHaveOnlyJustFallenSilent`. Neither fix has been run on real processes.

**A further refusal** had [another cause](a-reply-lost-the-hint-of-a-refusal.md). We had guessed that it was the twin.

**Test.** `ZoneReturnScenarioTest.aHomeDoesNotTakeItsOwnReplicasWordForALostMajority`.
