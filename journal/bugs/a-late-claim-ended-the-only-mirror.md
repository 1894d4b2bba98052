# A mirror was ended by its own late claim

## Found by

A model testing the standby.

## How it showed

A link delivered an old claim late, and the only mirror exited with "another process has taken the mirror over".

## Cause

The control range knew a repeat only of the latest claim, and a mirror makes two in a row.

A mirror also took over before it had tried its credentials, so one that could not read the grants ended the mirror that worked.

## Fix

A claim names the number that its sender has read, and is taken only directly after that. A mirror whose first claim loses reads again, or the late claim of a killed one would leave none. It reads the source's grants before it claims.

## Cost

The first holds from cluster version 6 on.

## Test

`PromotionScenarioTest`: `aLateCopyOfAClaimEndsNoMirror` and `aMirrorThatCannotReadItsSourcesGrantsTakesNothingOver`.
