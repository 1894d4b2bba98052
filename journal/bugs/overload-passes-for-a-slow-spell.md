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

A pause in which nothing finishes is excused only if the queue, when it last moved, held no more than it had finished in the second before. Otherwise it takes every write only while
its oldest will be within the target at the next tick.

The first trace pointed elsewhere: the saturated server was silent for a second, its peers took that for a failure, and excused their queues for 8 s. That only follows from the first mistake.

| Rule | Seeds over 2 s |
|---|---|
| Before | 5 of 12 |
| No excuse after a failure, or none for a queue that has refused | 5 of 12 |
| Never count as keeping up, and let a queue double, as 0.3.0 does | 2 of 24: 4.3 and 6.8 s |
| Keeping up only after draining for 500 ms | 1 of 24: 2.2 s |
| By its pace (kept) | 0 of 16 |

The fourth rule was committed, and was wrong. It had been judged by the p99 alone, and by scenarios that passed on their own seeds. It refused writes with only 500 in flight, in 8 of 32 seeds.
A model that tried to break it found that it also brought back the refusals beside a broken link, in 6 of 12 cuts: a queue near 250 ms keeps turning prompt, so it never drains for that long.
The kept rule refused none in 32 seeds.

An overload that begins with a real stall still has long waits. That is among the README's known issues.

## Cost

None that was seen.

## Test

`AdmissionTest.anOverloadWhoseFirstWritesFinishInTimeDoesNotPassForASlowSpell`, in which a write waited 8.6 s before. `aStallRefusesNothingInAQueueThatHasOnlyJustTurnedLate` fails under the fourth rule.
`GoodputScenarioTest` keeps its seeds and limits.
