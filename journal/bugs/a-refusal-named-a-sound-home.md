# A refused write named its home, which was sound

## Found by

A model reviewing the code.

## How it showed

Two servers were cut off from the others, but not from the client. A ground range lost its majority, and a home one follower. Writes were refused as if the home had no majority.

## Cause

The client asks every replica of the home before it gives up, and reported the last refusal. That was the follower's.

## Fix

A refusal by a replica that does not lead no longer replaces one by the leader.

## Cost

None.

## Test

`RefusalScenarioTest`.
