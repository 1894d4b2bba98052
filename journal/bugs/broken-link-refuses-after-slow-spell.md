# A broken link refused writes if the range had been slow just before

## Found by

The project's own check, once; a model checking clients' records found the trigger.

## How it showed

Writes took over 250 ms for two seconds, and then a link between two servers broke. 46 to 151 writes were refused with `writes_ground_behind`. Neither
alone refused any.

## Cause

A queue spared a failure's stall only if it had been prompt. A late one lived on the credit that finishing writes earn, and had none left a quarter of
a second after they stopped.

## Fix

A late queue that has kept within its target of 500 ms, and has not refused lately, takes every write. If nothing then finishes for 750 ms, it counts
as stalled again. Going to stalled after 250 ms, as the finder proposed, would never refuse anything on a disk whose writes finish in lumps that far apart.

Each attempt was judged by `GoodputScenarioTest`'s write p99 at three times capacity, on up to 12 seeds. It must stay under 2 s.

| Rule | Seeds over 2 s |
|---|---|
| The last release | 0 of 8 |
| Main before this fix | 1 of 8, the test's own: 6.9 s |
| Lend credit while nothing finishes, unless overloaded | The test failed; not run on others |
| Lend only if the queue has not refused lately | 3 of 8 |
| And only if it was within its target | 3 of 12 |
| That, and take back a short stall's credit once a write has waited 1 s | 3 of 12 |
| That rule's place taken by: no credit for a stall under 1 s | 0 of 11, but a burst of 500 writes was refused |
| No credit for such a stall, and none needed within the target | 1 of 12, but mass expiry cost clients their writes |
| The same, but such a stall lets the queue grow by an eighth (kept) | 2 of 12: 3.6 and 5.6 s, both on six servers |

A trace showed why. An overload begins with a lump of 0.6 to 0.9 s in which nothing finishes. That passed for a failure's stall, and the queue was let
double. A write then waited 3 s for its home and 3 s for its ground. The remaining seeds came from [a mistake in this fix](overload-passes-for-a-slow-spell.md).

## Cost

A queue that is really overloaded begins to refuse up to one pause later.

## Test

`AdmissionTest.aStallJustAfterASlowSpellRefusesNothing`, which failed before, and `aQueueThatFinishesInLumpsIsStillKeptShort`.
