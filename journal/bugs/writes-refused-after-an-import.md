# Writes were refused in the seconds after a bulk import

**Found by** a model measuring cold ground; a model testing backups and imports showed it on real processes.

**How it showed.** Three servers on four shared cores loaded 2 million items and got the peak mix at 1,500 a second straight afterwards. Of 3,075 writes, 336, 606 and 223 were refused as `overloaded` in three runs.

**Cause.** An import leaves its ranges on disk. Until it counted as over, such a range applied one entry for each wait for its pages. Then all were loaded, each standing still meanwhile, and its three replicas at
different times. The queues of writes took that series of stalls for an overload, or a range for stuck.

**Fix.** If all ranges fit in memory, the first write to an old item has its range loaded. While a server loads what an import left, and for 8 s after, its queues refuse no write for being late, as after a
server's death. A range counts as stuck after two stalls' time then, not one. Memory for writes stays bounded as before.

| Tried | Failed writes, by run |
|---|---|
| Without the longer wait before a range is stuck | 5, 15, 0, 0, 13, 9, 2 |
| That, and one load at a time, to leave the loop its core | 2, 119, and thousands of searches failed |
| Kept | 0, 0, 0, 1 |

**Still open.** Those runs were on a machine with three times more work than cores, where loading takes all the processor for 7 s. Searches were refused as overloaded, 6 to 134 of 11,705 before and 0 to 2,318 after. Noise from the machine
and the writes that are now served were not told apart. The one write that failed met a range that had no leader, and two more ended in doubt during one run's warm-up.

**Cost.** Moves or deletes during an import bring its ranges into memory early, where it is slower. A real overload just after an import is refused later.

**Test.** `ImportScenarioTest.writesThatComeStraightAfterwardsAreTaken`.
