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

A recovery may set the first home back to an uncleared cut that the others have long forgotten, and renewing that would delete a reloaded layer. At first every recovery
therefore ended all renewals, and such a drop stayed partial: 28 of 40 items were left in the simulator. Now:

- Only a first home that was itself revived stops renewing.
- Each home keeps the highest stamp of the drops that it has forgotten. A drop above that is new to it, however old, and needs no renewal.
- A home that still cannot tell, because it was revived too, makes a backdated cut: at the end of the copy that it came from, if that had not seen the drop, and otherwise at the drop's stamp.
  Any cut that was lost was higher, so this deletes nothing that was put after the drop's end. `recover` makes it before the home takes writes again: when the drop's next run made it, what was patched in between escaped.

What is left: with both homes revived, an item stays if it was patched unknown to the copy that its home comes from. Its row is newer than anything that the copies know, and so is that of an item which was put after a
drop that had ended in the lost history. No row says when its item was created, and keeping an item is the lesser harm. A fix is left to try: rows could keep the version of the put that made them. That costs 8 bytes a row and a new row format, on the ground too, since such a home is mended from there. A drop that began at cluster version 1 is backdated to its stamp.

## Cost

Cluster version 2. A drop in doubt may now delete an item as late as the outage lasts, where it used to give up after 30 s.

## Test

`DropScenarioTest.aDropReachesAHomeThatHasForgottenItsTimeAndCutsNoOtherTwice`, `HomeDropTest.aDropThatIsTooOldIsTakenSinceAMarkButOnlyOnce`, and the rule `drop-renewed` of `sim/mutate`.
The tests beside it that run a recovery, and the rules `drop-tracked`, `drop-backdated` and `drop-set-back`. `aDropTakesWhatWasPatchedUnknownToTheCopyThatItsHomeIsRevivedFrom` is the expected failure of what is left.
