# An outage while the archive is away lengthens restored times to live

This is open.

**Found by** a model testing the archive, and reproduced in the simulator by another.

**How it shows.** The archive is stopped. An item is put with 100 s to live, and 42 s later all machines are off for a minute. Restored as of 40 s after the put, it has over 65 s left, where it had 60.

**Cause.** Deadlines are in the cluster time, which stands still while all machines are off. The archive knows that time only for the instants at which it read. For a time between two of those it takes the least that is possible, so that no item goes too soon. That puts all of the outage before the time.

**What was weighed.**

| Option | Why not |
|---|---|
| Count on from the earlier reading | It cuts the times of all that is restored to after the outage, which loses items. |
| Place the outage by the leap of the records' causal time | The leap shows only a restart of all. Time is also lost if most machines reboot, and that would then cut times. |
| Bound an item by the time to live that it was put with | A row has only its deadline. |
| Have servers put the cluster time into their history | It would be exact. It changes the history's format and the archive's, and has not been built. |

**Test.** `ArchiveScenarioTest.anOutageWhileTheArchiveIsAwayLengthensNoEarlierTimeToLive`, which is expected to fail.
