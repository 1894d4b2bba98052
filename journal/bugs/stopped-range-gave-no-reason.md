# A search of a range that had stopped did not say why

## Found by

A model checking the promises on real processes.

## How it showed

Three of five servers were killed. Ground with two live replicas stopped, [as it is meant to](cut-off-servers-go-on-after-recover.md). A write's error gave the reason, and a search's said only that most replicas answer.

## Cause

A server leaves a range without a lease out of its reply, and refuses nothing. A get or an export was told that the range is not on that server.

## Fix

The reply says why a range without a majority was left out, in the words that a write gets. Query threads may not look at Raft, so the loop notes the reasons at each tick.

At first that reason counted as a refusal. It then hid the better one of a server that waits for `vouch`, so now it shows only if no server has refused.

## Cost

None that was measured. A client of 0.3.0 does not show a search's reason.

## Test

`OutageErrorScenarioTest`.
