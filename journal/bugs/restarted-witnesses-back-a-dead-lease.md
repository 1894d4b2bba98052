# Servers that restart together witness a paused server's dead lease

This is open.

## Found by

A model trying to break [the witnesses](two-stopped-clocks-stale-answer.md).

## How it showed

Of four real servers, one was paused with a client, and their clocks stopped. An item moved, and the other three were restarted together. After the two woke, about a quarter of 200 searches showed the item at its old place, in 2 of 3 pauses. Without the restart none did.

## Cause

The causal clock starts anew with each process. A server testifies once its disk is vouched for, since it has then heard a peer with the old clock. But peers that restarted with it vouch too, and have no such clock. Without witnesses the pause alone gave stale answers, so this is what that fix leaves.

## Left to try

Nothing was attempted. A testimony could count only if the witness has run since before the lease was asked for, or the clock could resume from a saved upper bound.

## Test

An expected failure, `SuspendScenarioTest.witnessesThatHaveRestartedTogetherObjectToo`. Its first form read for only 0.4 s, and saw nothing: the stale answers wait for the client's links to the restarted servers.
