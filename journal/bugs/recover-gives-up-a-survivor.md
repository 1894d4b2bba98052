# `recover` gave up a survivor that failed while it ran

**Found by** a model testing the operator's tools.

**How it showed.** Two of three servers were lost. During `recover --accept-loss` the third crashed, or stood still for 6 s. The command gave it up too, founded
every range empty, and said "Recovered".

**Cause.** Each plan was made from the last census alone, and nothing tied it to an earlier one, or to what the operator had read.

**Fix.** No plan is made without a server that has answered in this run: the run waits a minute for it, and then exits 5. A disk that has shown replicas in this run is never given
up as silent. For a failure between two runs, a look prints a code of its plan, and `--plan` holds the run to it (`Consent`). Without a code, ground with no copy is refused.

We first meant to take the names of the servers to give up. But a name stands for the lost disk and for its empty successor, whose set-aside folder may be the best copy. Requiring the code always
would break every script that follows the manual, so a run without it is [held to the last look](recover-loses-more-than-it-showed.md).

**Cost.** Founding ground empty takes two runs. A server that dies during a run delays its end by a minute.

**Test.** `RecoveryFaultsScenarioTest`: `aSurvivorThatCrashesDuringTheRunIsNotGivenUp`, `aSurvivorThatStandsStillIsWaitedFor`, `groundIsFoundedEmptyOnlyByAPlanThatShowedIt`, `aPlanIsNotCarriedOutOnceItsBestCopyHasFailed`.
