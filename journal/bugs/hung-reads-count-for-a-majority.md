# A server whose reads hung still counted for a majority

**Found by** a model reading the journal.

**How it shows,** from reading. One server of three was down, and another's reads hung. Once that one was 4 MiB behind in applying, it acknowledged nothing more. Writes then ended in doubt, and were not refused as `unavailable`.

**Cause.** A server told its leaders only when its log hung.

**Fix.** It says the same once its reads or checkpoints have stood still for as long, and some replica holds back entries. To count it out at once would refuse writes that its log can still save.

**Cost.** The word is the server's, so ranges in which it is not behind yet refuse writes too, if they have no other majority.

**A wrong first test.** With `memory.mb=1` the ranges split long before any was 4 MiB behind. The hung server never applied the splits, so the parts had no majority, and the refusals were right without the fix.

**Test.** `HungDiskScenarioTest.soTheyAreIfOnlyItsReadsHang`.
