# A gateway never found the servers that had joined since its last poll

## Found by

A model testing which cluster answers, in about one run of forty.

## How it showed

Two zones joined, and about 3 s later the zone with all seeds died. The cluster served, and a gateway failed every call for as long as that zone was out.

## Cause

A client heard of servers only when it polled the map, every 2 to 4 s. A small cluster gives a newcomer its replicas in less. Every address that the gateway knew was dead.

## Fix

A server tells every client that has asked it for the map of each change among the servers, at its next tick (`MapService`). A poll that the server holds back was
considered: it would count as a slow call, and keep an idle client waking to watch its deadline.

A client that is cut off from before the newcomers join until all that it knows are dead has nobody left to ask, and no protocol can help it. It recovers when one of its
addresses serves again. The manual says to give addresses in several zones.

## Cost

One small message to each client for each change of the roster. Clients of 0.3.0 ignore it, and keep the bug.

## Test

`StaleMapScenarioTest`.
