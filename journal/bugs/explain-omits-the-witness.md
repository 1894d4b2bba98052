# `explain` left out the witness of a search

## Found by

A model trying to break [the witnesses](two-stopped-clocks-stale-answer.md). The model that fixed it found the second half.

## How it showed

In 40 of 40 searches `explain` named one server, and the client had sent to two. `bench` and the check of promise 5 go by the same trace.

That hid a break of promise 5. In the simulator, a search of several pages pinged two servers that held none of its ground.

## Cause

Only requests for rows were traced, and a witness is pinged once for all the reads that leave together.

The witness of a lease is always a replica. But a search of several replies also has itself timed by a server's clock (`Stopwatch`), and took any server that the client had lately heard.

## Fix

Each read adds to its trace the servers whose pings it counts on, shared or not. They are kept apart from those asked for rows, which the planning of further requests prefers.
`Stopwatch` takes only replicas of the ranges that the search has asked for.

## Cost

`servers_mean` is higher by about one, and cannot be compared with earlier releases'. A first search at several servers, none of which the client has lately heard, asks all but one of them again, where a stranger could time it before.

## Test

`SuspendScenarioTest.aSearchsExplanationNamesItsWitness` and `aSearchOfManyPagesPingsOnlyTheReplicasOfItsGround`.
