# An item expired early after a pause and the loss of its home

**Found by** a model testing expiry in the simulator.

**How it showed.** A home's machines were paused with their clocks, and took a write with a time to live before they learned of that. They then all lost their disks. After `recover` the item went early by the length of the pause.

**Cause.** The row's deadline was counted from a cluster time that had stood still. Only the home knew by how much.

**Fix.** Two more servers can know. A step carries its sender's time, so the ground's leader sees that it lags. And a server whose own time leaps knows which deadlines have passed through it since it was last told the time.
Each notes those versions and the lag (`TimeLags`). Reports spread the list to all servers, which save it. A recovery adds the lag to those deadlines.

| Idea | Why not |
|---|---|
| Count the whole time to live anew from the recovery | The row does not have it. |
| Spread each home's shortfall | It does not say which writes were short, and a home that dies at once never tells. |

**What is left.** If every server that could know loses its disk before its next report or checkpoint, no disk has a trace of the pause.

**Cost.** Eight bytes in each request of steps, and up to 16 entries in each report. In a recovery, other items with versions in such a span are late by the lag.

**Test.** `HomeTimeScenarioTest.aWriteAtAHomeThatHasStoodStillGetsItsWholeTimeIfAllItsDisksAreThenLost`, `soDoesOneWhoseHomeNeverLearnsOfItsPause` and `TimeLagsTest`.
