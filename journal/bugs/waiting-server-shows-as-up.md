# Without a control range, `status` showed a waiting server as up

## Found by

A model testing the operator's tools.

## How it showed

Two of three servers were killed together, and one returned. If that one answered `status`, it called itself `up`. If the third did, the advice was to run `recover`, with no word of `vouch`.

## Cause

Without a control range a server reports only what it knows, and gave itself a fixed state.

## Fix

It gives the state of its disk. The advice for a silent control range says to ask each of its servers, as one may wait for `vouch`.

## Cost

The third server still shows the waiting one as `unknown`, as it does every other.

## Test

`PartingScenarioTest.aStatusFromEitherServerLeadsToTheWait`.
