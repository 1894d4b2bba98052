# `recover --accept-loss` lost more than the look before it had shown

The looks that this page describes have since been [replaced by a plan that is always required](../recovery-plan-and-unsure-rows.md), and so have their tests.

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

That left a run on another machine, with every server that the look reached away or wiped. Each byte within its reach is then as it would be had nobody looked, so it must refuse in both cases or in neither.
We first chose neither, for the sake of scripts that never look. A model auditing the known issues pointed out that this was a choice. Now a run that finds no look gives up no silent disk.
The first rule had no exception, and so would stop a restore from snapshots in which a server had set its folder aside by itself. A disk needs no look if its copies are within reach, or if its server answers and no lost range has it.

| Weighed | Why not |
|---|---|
| Always ask for `--plan` | It stops scripts that follow the steps of 0.3.0, which has no such option. |
| Refuse every run that finds no look | A restore from snapshots is documented without one. All its disks answer, so a look would be on them. |
| Go on if some server has run since before the loss | It may have been cut off during the look. |
| Go on if an empty server has taken the silent disk's address | That is also how a volume that was not mounted looks. |

A run is held to the looks that it finds. If a later look has left no trace within reach, the run may so lose what an earlier one showed. Only `--plan` names one look.

A model testing the operator's tools then found the next gap. A run with no look rightly began, since all disks answered, and stopped when the server with the best copy died after the fence. Its rerun went on without that server, and
lost 50 of 100 items: the fence had given the disk up, so it no longer counted as silent. A run that finds no look now saves its first plan as one before it fences.
A model that tried to break that got the same loss with a look left over from an earlier outage, so the plan is saved whenever no look has shown its copies. A leftover look that showed no copy at all still counts as consent to lose them.

The same model found that a run which resumes after the founding was held to nothing, since no key is lost by then. But the comparison still searches set-aside folders for items that had moved, and only on servers that answer: with one down,
35 to 39 of 150 such items were given up. It now needs the disks of the look's copies, also under `--plan`. A look at that stage shows which disks of the lost ranges are away.
The first form spared itself a survey of the copies, and a model broke it twice within minutes. It matched disks by their server's name, so a server on an empty folder passed. And each look only narrowed the one before, so a server that had been away once never counted again.
A resumed run or look now reads the copies of those ranges once more.

**Cost.** A script that runs `recover --accept-loss` with a disk lost, and never looks, now stops with nothing changed. The steps of 0.3.0 have the look, so one that follows them goes on.
A look at an outage that then ended by itself holds the next recovery too, which asks for a new look. A look makes each server write a checkpoint. Servers of 0.3.0 keep no look.

**Test.** `RecoveryLimitsScenarioTest`: `aRunWithoutAPlanLosesNoMoreThanTheLookBeforeItShowed`, `aRunOnAnotherMachineIsHeldToTheLookToo`, `aRunIsHeldToASetAsideFolderThatTheLookShowed`, `aLookOutlastsARestartOfEveryServer`,
`aRunIsHeldToALookOfWhichNoTraceIsWithinReach`, `aRerunIsHeldToTheCopiesOfARunThatFoundNoLook`, `aRunThatResumesAfterTheFoundingIsHeldToTheLookToo`, `aLookOnAnotherMachineIsEnoughToGiveUpWhatItShowed` and `noLookIsNeededIfEveryCopyIsWithinReach`. `RecoveryFaultsScenarioTest.aCopyThatHasDecayedSinceTheLookIsNotUsedWithoutAnother`. On real processes, `RecoverCommandTest.aRunWithoutAPlanIsHeldToTheLastLookOnItsMachine`,
and the refusal in `aFounderThatIsGivenUpJoinsAgainThoughItWasToldOfNoOtherServer`. In the other simulated runs the operator starts with a look that showed every disk as silent, so that their timing stays as it was.
