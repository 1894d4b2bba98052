# A search that chased an item contacted a server outside its covering

This is open.

## Found by

`meander check --faults all,stopped-clock,wrong-clock` at d5243b45, and once before that with `snapshots` alone.

## How it showed

Promise 5 was violated by 7 of 77,074 traced searches. Each had chased a moving item. Promises 1 to 4 held.

## Cause

Not known. The likeliest is that [a search now names its witnesses](explain-omits-the-witness.md), those of a chase too, and that the check allows one outside server for each chase.

## Fix

None was attempted, and the check is unchanged.

## Cost

None.

## Test

None but the check.
