# A feed's first call outlasted a timeout of 234 ms

Traced, and not changed.

## Found by

The simulator, with seed 9308440 on the code of 0.5.0.

## How it showed

34 s after the faults had ended, a feed failed as `unavailable`: "most of its replicas answer, but none has served this call".

## Cause

The run had been upgraded late, so this was the first call that the cluster served for any feed. Each range then logs an entry that starts its recording. Its servers save a clock ceiling at their next tick, and tell each other. Five servers were through after 140 to 200 ms, and the sixth was not after 217 ms. The call went through a client whose timeout had been drawn as 234 ms.

No answer was wrong. The final check allows a feed one call, through any client, however short its timeout.

## What is left

Saving the ceiling at once would gain up to one tick, but the call would still wait for two syncs and a message. The check was left as strict as it is, so another seed may fail in the same way.
