# A value of 1 MiB left no room for a large filter

## Found by

A model testing the core.

## How it showed

A write with the largest value and a filter of 256 UUIDs was refused: "a value is at most 1 MiB".

## Cause

Servers bound a whole write at 8 KiB beyond its value. That was set before filters could take 27 KB.

## Fix

The bound is 64 KiB beyond it. The parts' own limits come to about 34 KB together.

## Cost

None.

## Test

`LargeResultsScenarioTest.theLargestValueLeavesRoomForTheLargestFilter`.
