# `recover --accept-loss` lost more than the look before it had shown

**Found by** a model reading the code.

**How it showed.** A look named n2's replica as the best copy. n2 then failed, and a run without `--plan` gave it up, took an old set-aside folder and said "Recovered".

**Cause.** Nothing carried the look to the run, unless the operator typed its code.

**Fix.** A look leaves its terms behind: the disks that were silent, and those that had copies (`Looks`). A run without a code stops if it would give up any other disk, or cannot reach
one of those copies. The terms are kept twice, since each place alone fails in an ordinary way:

| Place | Is gone when |
|---|---|
| A file of the user who looked | The command ran on the server that then failed, or in a container |
| The memory of each server that answered | The survivor answered alone, and the others were started afterwards |

They are not compared by the plan's code, which changes once a run has fenced: an interrupted run must be able to go on, and must still be held to the look.

**What stays open.** The run is on another machine, and every server that the look reached has failed or restarted. To that run the world is the same as if nobody had looked. Servers could save the look in their folders,
which would leave only those that are away or wiped. That is a fix left to try: it was not, since a look so far writes nothing to a disk that may be the last copy. Only refusing every run without
`--plan` closes all of it, and that stops every script written for 0.3.0 in the middle of an outage. We kept those scripts working. A look's last line gives the command with `--plan`.

**Cost.** A look at an outage that then ended by itself holds the next recovery too, which asks for a new look. Servers of 0.3.0 keep no look.

**Test.** `RecoveryLimitsScenarioTest`: `aRunWithoutAPlanLosesNoMoreThanTheLookBeforeItShowed`, `aRunOnAnotherMachineIsHeldToTheLookToo`, `aRunIsHeldToASetAsideFolderThatTheLookShowed`, and the expected failure
`aRunIsHeldToALookOfWhichNoTraceIsWithinReach`. On real processes, `RecoverCommandTest.aRunWithoutAPlanIsHeldToTheLastLookOnItsMachine`.
