# `explain` leaves out the witness of a search

This is open.

## Found by

A model trying to break [the witnesses](two-stopped-clocks-stale-answer.md).

## How it showed

In 40 of 40 searches `explain` named one server, and the client had sent to two. `bench` and the check of promise 5 go by the same trace.

## Cause

Only requests for rows are traced, and a witness is pinged once for all the reads that leave together.

## Left to try

Nothing was attempted. Each read that shares a ping could add that server to its trace.

## Test

An expected failure, `SuspendScenarioTest.aSearchsExplanationNamesItsWitness`.
