# Reads failed beside a full follower and a dead server

**Found by** a model trying to break the fixes for full disks. The build before them fails too.

**How it showed.** One follower was kept at 2 MB free under puts of 900 KB, and another server was killed. All 60 searches and gets that were sent 4 s later failed. A full range is promised to answer them.

**Cause.** From reading: `LogBudget.admits` refuses the entries that the follower lacks, so a new leader never commits in its term.

**Open.** It was found too late for a fix or a test.
