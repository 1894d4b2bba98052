# The start of an overload passed for a slow spell, and writes took up to 10 s

## Found by

Two models that were mending other things. Three more bytes in a message made `GoodputScenarioTest` fail, and both then tried other seeds on the unchanged code.

## How it showed

At three times the capacity of six simulated servers, the write p99 was 3.3 to 7.9 s in 5 of 10 seeds, against a limit of 2 s. The test passed by the luck of its seed.
[The fix that caused it](broken-link-refuses-after-slow-spell.md) had seen 2 of 12, and had put that down to an old weakness.

## Cause

That fix let a late queue take every write for as long as its last finished write had been within the target. But the first writes of an overload are within it too,
and on a saturated server the next ones finish most of a second later. The queue took all that came meanwhile.

## Fix

A queue counts as keeping up only once it has drained for the target's 500 ms. By then an overload has passed the target.

The first trace pointed elsewhere: the saturated server was silent for a second, its peers took that for a failure, and excused their queues for 8 s. That only follows from the first mistake.

| Rule | Seeds over 2 s |
|---|---|
| Before | 5 of 12 |
| No excuse after a failure, or none for a queue that has refused | 5 of 12 |
| Never count as keeping up, and let a queue double, as 0.3.0 does | 2 of 24: 4.3 and 6.8 s |
| Keeping up only after 500 ms (kept) | 1 of 24: 2.2 s |

In the seed that is left, one server needs four seconds for what it took before any write was late. That is among the README's known issues.

## Cost

A failure in the first half second of a slow spell can refuse writes, as in 0.3.0.

## Test

`AdmissionTest.anOverloadWhoseFirstWritesFinishInTimeDoesNotPassForASlowSpell`, in which a write waited 8.6 s before. `GoodputScenarioTest` is unchanged.
