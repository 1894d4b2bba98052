# Notes could outgrow memory, and then moves ended in doubt

**Found by** a model testing the guards against bad input, by reading, and then shown by the model that fixed it.

**How it showed.** Three servers with heaps of 200 MB and a retention of ten minutes took moves of items with names of 628 bytes. After 140,000 of them
the notes filled `memory.mb`. Saves fell from 7,000 a second to some dozens, and most moves ended as `outcome_unknown`. No server exited within 90 s.

**Cause.** Each move leaves a note for the retention time, and a range in use needs all its notes in memory. Nothing bounded them but the rate of writes, and ranges do not split for them.

**Fix.** A server whose notes fill their room says so in its replies to homes, for the ranges that hold more than a few. Homes then refuse moves and deletes from those ranges
before logging them. Refusing the steps at the ground instead would have held logged changes, and all other writes to the range, for as long as the retention.

**Cost.** Moves are refused at three quarters of `memory.mb`, a little before they used to slow down. Homes on servers of older releases ignore the hint. A follower relies on its leader's count.

**Test.** `HeapScenarioTest.movesAreRefusedWhileTheirNotesFillTheirRoomAndNewItemsAreNot`.
