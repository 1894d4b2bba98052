# Repair fills a small disk

**Open.** No item was seen lost.

**Found by** a model testing outages of sites, on real processes.

**What happened.** A spare joined with 220 MiB free of 800. It was given nine replicas at once, was full after 2 s, and kept changing between `up` and `full`.

**Cause.** The planner knows only [whether a disk has room to spare](../repair-and-room.md), and sends it up to five full ranges at once. Those fit in a margin of 512 MiB, but under 4 GiB the margin is an eighth of the disk.

**No fix was tried,** for lack of time. A server could report its margin, and the planner could bound the copies under way by that.

**Test.** `EvacuationScenarioTest.aSmallDiskIsGivenMoreThanItHasRoomFor`, as a known issue. Simulated disks have no size, so it shows only the excess of copies.
