# A paused gateway runs an abandoned `DEL` after its repeat has succeeded

## Found by

A model testing the clients.

## How it showed

A caller's `DEL` got no reply from a paused gateway. The caller hung up, repeated it through another gateway, and added a member. The first gateway woke and deleted that member.
It was later shown for every kind of write: an abandoned `PUT` or `GEOADD` undid an acknowledged move.

## Cause

A write gets its stamp, and a drop its name, only when the gateway reads the request. Nothing in a request says when it was sent, and a caller's close looks like a half-close, after which replies are still owed.

## Fix

The gateway notices its own pauses, and changes nothing for a request that is older than the end of one. [The design](../paused-gateways.md) has the options and what remains.

## Cost

After a pause of a second, callers that still wait get `unavailable`, and busy connections are closed once.

## Test

`PausedGatewayTest`, and `WriteFenceScenarioTest`, since [the write fence](../write-fence.md) has replaced this fix.
