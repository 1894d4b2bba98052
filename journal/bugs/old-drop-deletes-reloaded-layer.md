# A drop that had timed out deleted items that were put after its repeat had succeeded

## Found by

A model testing writes, on real processes.

## How it showed

One of three servers is frozen, and a drop ends `outcome_unknown` after 2 s. The application repeats it, as the manual says, and on success
loads 300 items. All are acknowledged. A moment later those of one home are gone, 88 in one run. No call fails.

## Cause

Each call is a drop of its own. The first one's run still owed its cut to the home that it could not reach, and the second passed it. When the
cut came, the home saw a drop that was new to it, and gave it a version above the reloaded items.

It has a twin. The request that starts a named drop can wait in the network while its caller gives up and a repeat succeeds. It then began the whole drop.

## Fix

The home that owns the layer's key now logs each drop's cut before any other home does, and clears it first, so its log orders the layer's drops.

- A drop is reported as done only when that home has cleared every drop named before its own cut. All their cuts are made by then, and each home refuses a late copy as a repeat.
- A drop that has no cut there, when another has had one since its naming, never begins. A caller that still waits gets a new name, which 0.3.0's clients follow too.

The new name keeps its place for a second, during which no later drop is reported as done. Without that, a model testing the fix starved a client 100 ms away by dropping the layer in a loop from nearby.

Neither needs a new cluster version. The fix at first had an overtaken drop ask the homes about cuts that it might have left. A model reading it saw that a
server of 0.3.0 takes that question for an order, so it is now put only from version 2 on.

The first idea was to give a late drop the cut of any drop whose version is above its stamp. It is wrong: versions run up to 0.8 s ahead of
the clock, and a paused leader names drops by an old one. A new drop would then take an *earlier* drop's cut, and succeed without deleting what came in between.

## Cost

A drop takes two more commits in a row, and one more log entry in one home. A repeat waits for the drop before it, which can take
3 s more after a server has frozen. Of callers who drop one layer at the same moment, some need another round trip.

## Test

`DropScenarioTest.aDropThatItsRepeatHasPassedSparesWhatIsPutOnceThatHasSucceeded`, `aDropWhoseStartIsHeldUpInTheNetworkNeverBeginsOnceAnotherHas` and
`aCallerThatStillWaitsForAnOvertakenDropGetsADropOfItsOwn`; the rules `drop-earlier` and `drop-overtaken` of `sim/mutate`.
