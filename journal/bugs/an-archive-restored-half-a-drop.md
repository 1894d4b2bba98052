# An archive restored half of a drop

**Found by** a model following other testers' leads.

**How it showed.** A cut link held a drop up between two ranges, and a base was read meanwhile. A restore to just after that base gave 531 of 1,000 items.

**Cause.** The records of the ranges that had erased lay before the base's changes, and those of the others after the time. So the replay knew no cut.

**Fix.** Homes name the cuts of their unfinished drops in a survey. The archive asks just after it has opened a snapshot, and saves them as the base's first frame. A drop that has erased anything before then is either named, or has ended before any row is read.

Having every snapshot wait for drops was the first idea. It would make all feeds' snapshots `unavailable` during a long drop of any layer, and they need no such thing: their drop comes as a later change.

**Cost.** One more question to each home for each base. Bases that 0.7.0 has read, or that are read from its servers, have no cuts.

**Test.** `ArchiveScenarioTest.aBaseThatIsReadAmidADropGivesAllOfIt`.
