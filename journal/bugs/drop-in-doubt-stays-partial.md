# A drop in doubt stayed partial for good

## Found by

The documents stated it as a limit. A model testing writes showed it on real processes.

## How it showed

A drop cannot reach one home. That home returns and takes writes, while the home that runs the drop is away for 45 s. Once all are back, 61 to 102 of the layer's 600 items stay.

## Cause

A home forgets a cleared cut after `notes.retention-ms`, so it refuses any drop that is older: it might be a repeat. It could not tell that from
a drop that it had never seen, and the run went on without it.

## Fix

The layer's own home clears a drop before any other. So while it has not, no home can have forgotten its cut. A home that refuses a drop as too old gives its
highest version. The run then confirms through its own home's log that the drop is still uncleared, and asks again since that version, which the home can check as it does a stamp.
The argument is in `server/drop/package-info.java`.

Cutting at the drop's stamp would have been simpler, but every item that was patched in the meantime would have escaped.

A recovery may set the first home back to an uncleared cut that the others have long forgotten, and renewing that would delete a reloaded layer. So a recovery
ends the renewals of the drops that it finds. Such a drop can still stay partial, as can one that began at cluster version 1.

## Cost

Cluster version 2. A drop in doubt may now delete an item as late as the outage lasts, where it used to give up after 30 s.

## Test

`DropScenarioTest.aDropReachesAHomeThatHasForgottenItsTimeAndCutsNoOtherTwice`, `HomeDropTest.aDropThatIsTooOldIsTakenSinceAMarkButOnlyOnce`, and the rule `drop-renewed` of `sim/mutate`.
`aDropWhoseOwnHomeIsLostAndRecoveredIsWholeOrNothing` is the expected failure of what is left.
