# `recover` held every home, and then stopped at ground that had no room

**Found by** a model testing the operator's tools.

**How it showed.** Some ground was not lost, and took no writes since its disks were below their reserve. The run exited 5 after a minute, and all writes and gets stayed refused until there was room and it was run again.

**Cause.** A run's claim and its steps were refused for whatever refuses a client's write. It claims the ground only once it holds the homes.

**Fix.** They may use the reserve, as the steps on revived ground always could. A disk with no room at all [stops the run](recover-waits-for-a-full-server.md).

**Cost.** The reserve takes the items that are mended on that ground.

**Test.** `RecoveryFaultsScenarioTest.groundThatTakesNoWritesForLackOfRoomDoesNotStopTheRun`.
