# `recover --accept-loss` lost more than the look before it had shown

**Found by** a model reading the code.

**How it showed.** A look named n2's replica as the best copy. n2 then failed, and a run without `--plan` gave it up, took an old set-aside folder and said "Recovered".

**Cause.** Nothing carried the look to the run, unless the operator typed its code.

**Fix.** A look leaves its terms behind: the disks that were silent, and those that had copies (`Looks`). A run without a code stops if it would give up any other disk, or cannot reach
one of those copies. The terms are kept twice, since each place alone fails in an ordinary way:

| Place | Is gone when |
|---|---|
| A file of the user who looked | The command ran on the server that then failed, or in a container |
| The disk of each server that answered | The survivor answered alone, and the others were started afterwards |

They are not compared by the plan's code, which changes once a run has fenced: an interrupted run must be able to go on, and must still be held to the look.

A twin: neither the code nor the terms covered bad blocks, so a copy that decayed after the look was used as it was. Both now have the keys at which the ground's best copies are damaged.

At first the servers kept it only in memory, so a restart was enough to lose it. It is now in the record of the remnants, where 0.3.0 passes over it.

**What stays open.** The run has no `--plan`, is on another machine, and every server that the look reached is away or wiped. Each byte within its reach is then as it would be had nobody looked,
so it cannot refuse in the one case and go on in the other. What is left is to refuse in both:

| Refuse a run that finds no look | Why not |
|---|---|
| Always, or whenever a disk is silent | `recover --accept-loss` alone is how 0.3.0 ends a lost majority, and most scripts that tested it do just that. They would stop in the middle of an outage. |
| Unless some server has run since before the loss | That stops the same scripts after any restart, and still misses a survivor that was cut off during the look. |
| Only if a server is silent and no empty one has taken its address | The narrowest rule that saves every copy which could still return. But a dead machine is the usual reason for a recovery, so those scripts stop there too. |

So a fix is possible, and we chose those scripts over it. A look's last line gives the command with `--plan`, which holds in every case.

**Cost.** A look at an outage that then ended by itself holds the next recovery too, which asks for a new look. A look makes each server write a checkpoint. Servers of 0.3.0 keep no look.

**Test.** `RecoveryLimitsScenarioTest`: `aRunWithoutAPlanLosesNoMoreThanTheLookBeforeItShowed`, `aRunOnAnotherMachineIsHeldToTheLookToo`, `aRunIsHeldToASetAsideFolderThatTheLookShowed`, `aLookOutlastsARestartOfEveryServer`, and the expected failure
`aRunIsHeldToALookOfWhichNoTraceIsWithinReach`. `RecoveryFaultsScenarioTest.aCopyThatHasDecayedSinceTheLookIsNotUsedWithoutAnother`. On real processes, `RecoverCommandTest.aRunWithoutAPlanIsHeldToTheLastLookOnItsMachine`.
