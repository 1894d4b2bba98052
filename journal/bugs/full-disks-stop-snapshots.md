# On full disks no feed can begin with a snapshot (open)

**Found by** a model testing full disks.

**How it shows.** All disks fall below their reserve amid writes. A feed's snapshot then fails with "a snapshot cannot begin while earlier writes wait for their ranges", until there is room. No write is waiting.

**Cause.** That a change is done is logged with the home's next entry, and `HomeLog.flush` logs none on full disks. So the last saved writes stay pending.

In the simulator, a feed of a layer that nobody has followed yet fails earlier, since the ground cannot log that it is to record the layer.

**The idea.** Let an entry that only marks changes as done use the reserve, as a feed's milestone does. That has not been tried.

**Test.** `FullDisksFeedScenarioTest` is expected to fail.
