# A paused gateway runs an abandoned `DEL` after its repeat has succeeded

## Found by

A model testing the clients.

## How it showed

A caller's `DEL` got no reply from a paused gateway. The caller hung up, repeated it through another gateway, and added a member. The first gateway woke and deleted that member.

## Cause

A drop is named only when the gateway reads the command, so the old `DEL` counts as a new drop. Nothing in it says when it was sent, and a caller's close looks like a half-close, after which replies are still owed.

## Fix

None, and none was tried. A full cure needs something from the caller, such as a condition on the drop, which `DEL` has no place for. The docs now say that a repeat settles only the drops that a client or gateway has begun.

## Cost

None.

## Test

`RedisOrderScenarioTest.aDelThatItsCallerGaveUpSparesWhatIsAddedAfterItsRepeat`, as a known issue.
