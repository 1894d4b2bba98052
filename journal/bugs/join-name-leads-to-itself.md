# A server that joined through a name could ask itself for ever

## Found by

A model testing the operator's tools.

## How it showed

With one name for all servers, one empty start in three logged that it had not joined a cluster yet, until it was restarted.

## Cause

A link is kept for each spelling of an address, so the name was never dialled again. Greetings, and the first request of a client, had the same fault.

## Fix

An empty server and a client ask the addresses of a name one by one, and greetings go to a new one each time. A link that leads to no cluster is closed, for names that hide a load balancer.

## Cost

None.

## Test

`FoundingScenarioTest.aClusterFormsThroughANameThatLeadsAServerToItself`.
