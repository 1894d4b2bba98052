# `upgrade` passed over an old server that had just joined

**Found by** the simulator, in one of 10,000 fresh seeds: 9308840 on d38268ba.

**How it showed.** The cluster version rose while the roster listed a server of the old build, which then had to stop.

**Cause.** The control leader keeps a copy of the roster, and renewed it only at each tick. The server had asked to join 90 ms before the request. Its lost disk, which the known issue had named, was only why it was joining.

**Fix.** The leader renews its copy before it decides. A drain already allows for changes that it has proposed. A server whose joining is still in the log can lose the race, but it holds nothing, and is told that its release is too old.

**Cost.** None.

**Test.** `UpgradeScenarioTest.aServerThatHasOnlyJustJoinedCounts`.
