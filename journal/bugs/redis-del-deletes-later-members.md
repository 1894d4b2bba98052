# A Redis `DEL` deleted members that its connection had added after it

## Found by

A model testing the clients and connectors.

## How it showed

A pipeline sent `DEL` and then twenty `GEOADD`s of that key, while one home's followers were paused. The `DEL` ended `outcome_unknown`, and the `GEOADD`s were acknowledged. When the servers woke, the drop went on and deleted them.

## Cause

A drop in doubt may cut a home at any later time, so callers must repeat it before they fill the layer. A pipeline cannot, and the gateway went on to the next command whatever the outcome.

## Fix

The connection refuses `GEOADD`s of such a key until a later `DEL` of it has succeeded, on any of the gateway's connections, since a pool may repeat it on another.

We weighed two other ways. If the gateway repeated the drop before the next write, a pooled connection could delete, an hour later, what others had loaded meanwhile. If it closed the connection, some client libraries would send the rest of the pipeline again on a new one.

## Cost

If the `DEL` is repeated through another gateway, the first connection refuses that key until it is closed or repeats the `DEL` itself. Other connections get no such protection, and are promised no order.

## Test

`RedisOrderScenarioTest`. Without the fix, 2 of its 20 acknowledged members were left.
