# Moves multiplied the history's record of a drop

**Found by** the simulator. One seed of 2,000 ran for 18 minutes without failing, with 211,000 records of one time in its heap. The bug is in 0.6.0 too, by reading.

**Cause.** A drop or a break is one record for a whole span. A server that gains a replica copies the records that meet its keys, so it gets that record again for each part into which the span
has since split. It then passed on all its copies to the next server, for each part again. Clients skip a repeated drop, so no answer was wrong. But with 12 parts, four rounds of moves made 1.3 MB of a few records.

**Fix.** A reply has each such record once. A history still has a copy for each time that its server asked, which grows only as the moves do.

Cutting the record down to the keys that were asked for would also end it. But two halves of one drop then look like two records to every reader, and stored histories would keep their repeats.

**Cost.** A set for each reply, which only drops and breaks enter.

**Test.** `CopiedHistoryScenarioTest`. It was not tried on real processes.
