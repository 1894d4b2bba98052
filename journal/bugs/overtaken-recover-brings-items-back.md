# A `recover` that another had overtaken brought dropped items back

**Found by** a model testing the operator's tools.

**How it showed.** A run was suspended while it compared. A second one finished, and a client dropped a layer. The first woke, took the dropped items for lost, found them in a set-aside folder,
and put 40,000 on the ground before a home refused it.

**Cause.** Homes check whose run holds them. The ground took steps from any run.

**Fix.** A run claims each ground range's leader, and gets a ticket, which the leader checks as it logs the steps. The run uses a ticket only if it still holds every home after it got that. The argument is in `LeaderRequests`.
A claim is a request with no steps, so it works at cluster version 1. Holding all ground would have been simpler, but stops queries. Checking the fence does not do: a leader may have been out of the later run's reach.

Two twins: a fence from before a server's restart was obeyed, and a run that woke between its fence and its founding took the finished ranges for lost and founded them again. Both now stop.

Runs that are suspended at random, under load, then showed a third in 14 of 120 seeds: one that woke took some homes out of service again, and stopped. Every run now fences, and a server lets only its last
fencer hold a range. Remembering the overtaken runs was not enough, since a restart forgets them.

**Cost.** One empty entry in each range's log for each run. At cluster version 1, steps with no ticket and holds with no fence are still taken, since the `recover` of 0.3.0 sends neither.

**Test.** `RecoveryFaultsScenarioTest`: `aRunThatWasOvertakenBringsNoDroppedItemBack`, `aRunThatWasOvertakenBeforeItFoundedAnythingLeavesTheNewRangesAlone`; `RecoveryUnderLoadTest.norIfSurvivorsFailForLongAndRunsAreOvertaken`.
