# A cursor expired when two disks were lost just after a move

**Found by** `meander check`, and traced by a model checking a record of calls.

**How it showed.** One server of a range was down, and the range moved off a second. Half a second later the second and the third were wiped. The range still served, but cursors got `cursor_expired`, though other ranges had no majority.

**Cause.** A new replica copied its history oldest first, at a tenth of full speed, and began no pass while one ran. The last seconds, which nearly all cursors need, came last. And [a replaced disk counted as lost](an-empty-disk-answered-for-another.md).

**Fix.** Whenever a replica has come, the last 5 s of every gap are copied first, then the last 30 s and 5 min, also amid a pass. These steps give nothing up, since a server that lacks the start of a window may have earlier times.

Holding the move until the history is copied, while another replica is away, was weighed and not built. A removed replica keeps its history, so waiting adds no copy of that. It only keeps the items on two disks for longer, and in this very case the range would have lost its majority.

**What is left.** History whose disks are all lost before it is copied is gone. Its cursors are `unavailable` while those disks may come back, and then expire.

**Cost.** Up to three more entries of coverage, and three more requests, for each new replica.

**Test.** `FeedScenarioTest.theNewestChangesAreCopiedFirst`.
