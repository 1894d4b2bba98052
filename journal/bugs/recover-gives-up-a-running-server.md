# `recover` gave up a server that ran, and that only the command could not use

**Found by** a model testing the operator's tools.

**How it showed.** Two servers had set old copies aside and were empty. The third had everything, but was out of the command's reach, or refused it for its release. It was given up, and the ranges came from the old copies.

**Cause.** Only servers that are in the cluster were asked whether they reach a silent one. And a refusal counted as silence.

**Fix.** Empty servers are witnesses too, by a request that has them ping an address. A refusal from a seed, or from a server of the cluster, ends the run.

**Cost.** None. An empty server of 0.3.0 is no witness.

**Test.** `RecoveryFaultsScenarioTest`: `aServerThatOnlyEmptyOnesCanReachIsNotGivenUp`, `aServerThatRefusesTheCommandIsNotTakenForLost`.
