# Clocks that were set back could make items an hour late, not five minutes

## Found by

A model that was asked to refute [the argument about late expiry](clocks-that-leap-delete-early.md), in the simulator.

## How it showed

All servers were off for a second, and their clocks were set back by an hour. In a cluster four minutes old, an item with 20 s to live stayed for 3,539 s. Where the control range had changed its leader every four minutes, it stayed for 1,014 s.

## Cause

The control range logs the time every five minutes, so that a start cannot go back further. Each leader counted those from its own election, and a new cluster had logged no time at all.

## Fix

`Leaps` logs the time whenever the logged one is five minutes old.

This was first made in 8a9dc0e0 and taken out again. Its entry in a new cluster shifts every simulated run, and four other tests then failed:

| Test | Cause | What changed |
|---|---|---|
| `LivenessScenarioTest.writesGoOnWithinASecondAndAHalfOfADeathAndSearchesAllTheWhile`, seed 10 | [A bug](a-voter-outwaits-a-lease.md) | The system |
| `ImportScenarioTest.searchesThatFallBehindWhileRangesAreLoadedAreAnswered` | [A bug](searches-refused-after-an-import.md) | The system |
| `FaultScenarioTest.aQueryAnswersWithEveryServerFrozenButThoseOfItsRange`, seed 2 | The planner moved the range after the test had chosen whom to freeze, so it froze a replica. | The test chooses again until the choice holds at the moment of freezing. |
| `ColdGroundScenarioTest.aDeepPageDoesNotReadWhatWasOnEarlierOnes` | The page fell in a pile. The test expected ties by id, and a limit cuts them by key. | The page must have the distances of the sorted answer, and exactly the items that a nearest N of ten more adds, in order. |

An item could then still be five minutes late after a second's outage. Logging more often would keep an idle control range busy. But each server saves its own record every second anyway, so that now
also says how far the time had got (`SavedTime`). After a reboot the time is no earlier than more servers say than may be wrong. The logged time stands in while too few of those that report have a recent one.

## Cost

One entry more in a new cluster, and 7 bytes in a report.

## Test

`OverdueScenarioTest.aStartWithClocksThatAreBehindCostsAtMostFiveMinutes`, `aShortOutageInWhichTheClocksAreSetBackCostsOnlySeconds` and `oneServerThatHasSavedALaterTimeMakesNoItemGoEarly`.
The saved times came to hide the first fix from its test, so that also runs without them.
