# Clocks that were set back can make items an hour late, not five minutes

## Found by

A model that was asked to refute [the argument about late expiry](clocks-that-leap-delete-early.md), in the simulator.

## How it showed

All servers were off for a second, and their clocks were set back by an hour. In a cluster four minutes old, an item with 20 s to live stayed for 3,539 s. Where the control range had changed its leader every four minutes, it stayed for 1,014 s.

## Cause

The control range logs the time every five minutes, so that a start cannot go back further. Each leader counted those from its own election, and a new cluster had logged no time at all.

## Fix

This is open. The fix is one line in `Leaps`: log the time whenever the logged one is five minutes old. It was made in 8a9dc0e0, passed its test, and was taken out again.

Its entry in a new cluster shifts every simulated run, and four other tests then failed. We had no time to mend their causes, and changed none of them:

| Test | What failed |
|---|---|
| `LivenessScenarioTest.writesGoOnWithinASecondAndAHalfOfADeathAndSearchesAllTheWhile`, seed 10 | After a leader's pause, one survivor could not answer for a moment. Not diagnosed, and perhaps a real gap. |
| `ImportScenarioTest.searchesThatFallBehindWhileRangesAreLoadedAreAnswered` | 90 of 4,000 searches failed. Not diagnosed; it is near [a known issue](searches-refused-after-an-import.md). |
| `FaultScenarioTest.aQueryAnswersWithEveryServerFrozenButThoseOfItsRange`, seed 2 | The planner moved the range after the test had chosen whom to freeze, so it froze a replica. |
| `ColdGroundScenarioTest.aDeepPageDoesNotReadWhatWasOnEarlierOnes` | The page fell in a pile. The test expects ties by id, and a limit cuts them by key. Comparing with a longer nearest N passed. |

Even with the fix an item can be five minutes late after a second's outage. Logging more often would shorten that.

## Cost

None.

## Test

`OverdueScenarioTest.aStartWithClocksThatAreBehindCostsAtMostFiveMinutes` is expected to fail.
