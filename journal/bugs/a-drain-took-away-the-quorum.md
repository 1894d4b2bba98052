# A drain took away the quorum

**Found by** a model testing outages of sites, on real processes.

**What happened.** Of seven servers in zones of three, three and one, a zone of three died, and all calls succeeded. The lone server was then drained. The drain exited 0, and 40 of 40 calls failed. `--cancel` did not help, since no range had a leader to move a replica back.

**Cause.** Only servers that hold replicas count towards the quorum. Without the drained one they were six in two zones, and half were dead. The planner knows nothing of the quorum.

**Fix.** `QuorumGuard` goes over every plan, whatever its moves are for. It holds back one that takes the last replica off a running server, if the rest would be no quorum by the servers' own rule. Moves that are under way count as done.
`status` names the server, and the drain ends when the others return or have been replaced.

Refusing the command was rejected: the zone may fail after the drain has begun, and a full disk is emptied with no command.

**Cost.** Such a drain waits, and the command gives up watching it after two minutes.

**Left.** A last move that is ordered before the zone is missed still ends. The cluster is then as if the drain had come first.

**Test.** `ZoneOutageScenarioTest.butNotSoFarThatTheRestAreNoQuorum`.
