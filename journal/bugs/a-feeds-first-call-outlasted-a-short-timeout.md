# A feed's first call outlasted a timeout of 234 ms

## Found by

The simulator, with seed 9308440 on the code of 0.5.0.

## How it showed

34 s after the faults had ended, a feed failed as `unavailable`: "most of its replicas answer, but none has served this call".

## Cause

The run had been upgraded late, so this was the first call that the cluster served for any feed. Each range then logs an entry that starts its recording. Its servers save a clock ceiling at their next tick, and tell each other. Five servers were through after 140 to 200 ms, and the sixth was not after 217 ms. The call went through a client whose timeout had been drawn as 234 ms.

No answer was wrong. The final check allows a feed one call, through any client, however short its timeout.

## Fix

A server saves its first ceiling as soon as it has a record, and then tells its peers at once. With syncs of 5 ms the call took 250 to 300 ms, and now takes under 100. It still waits for three syncs, one after another.

## Test

`FeedScenarioTest.theCallThatStartsTheRecordingWaitsForNoTick`.
