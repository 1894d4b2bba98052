# Repair fills a small disk

**Found by** a model testing outages of sites, on real processes.

**What happened.** A spare joined with 220 MiB free of 800. It was given nine replicas at once, was full after 2 s, and kept changing between `up` and `full`.

**Cause.** The planner knows only [whether a disk has room to spare](../repair-and-room.md), and sends it up to five full ranges at once. Those fit in a margin of 512 MiB, but under 4 GiB the margin is an eighth of the disk.

**Fix.** The receiver decides. An offer says how large the copy is, and the receiver takes it only if it fits beside the other copies under way, with the reserve and a quarter left. It asks again with each piece.
A refusal makes the leader give the move up, and the server reports that it is short of room, so the planner looks elsewhere.

To report the margin to the planner was weighed. But a report is up to a second old, in which a round of copies can end and the next be ordered.

**Cost.** A server that has refused a copy gets no replica for a minute, not even a smaller one. An offer of 0.5.0 has no size, so its copy is refused only when a piece does not fit.

**Test.** `EvacuationScenarioTest.aSmallDiskIsGivenNoMoreThanItHasRoomFor`. On real processes the spare took three replicas, and kept 135 MiB free.
