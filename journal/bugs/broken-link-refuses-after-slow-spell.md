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

While nothing finishes, a late queue takes writes on loan, and after 750 ms it counts as stalled again. Going straight to stalled after 250 ms, as the
finder proposed, would never refuse anything on a disk whose writes finish in lumps that far apart.

The first attempt lent to any queue that was not yet counted as overloaded. `GoodputScenarioTest` then failed, with a p99 of 2.3 s at three times
capacity. So only a queue that has not refused lately lends.

## Cost

A queue that is really overloaded begins to refuse up to one pause later.

## Test

`AdmissionTest.aStallJustAfterASlowSpellRefusesNothing`, which failed before, and `aQueueThatFinishesInLumpsIsStillKeptShort`.
