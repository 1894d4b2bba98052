# A short `status --wait` exited 0 with a server dead

## Found by

A model testing the operator's tools.

## How it showed

`status --wait 1`, straight after a kill, exited 0 in 3 of 7 tries.

## Cause

Within its time the wait takes only health that rests on new reports. At its end it asked once more, and judged that answer without this test.

## Fix

The wait goes on while the cluster looks healthy by older reports. A silent server soon counts as down, which ends it.

## Cost

A wait can last a few seconds longer than asked.

## Test

`StatusCommandTest.norDoesSuchHealthCountWhenTheTimeIsUp`.
