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

- With both homes revived, an item stayed if it was patched unknown to the copy that its home comes from. Its row is newer than anything that the copies know, and so is that of an item which was put after a
  drop that had ended in the lost history. But no drop ends before all ground has erased it. So each ground range keeps the highest stamp that it has erased, and where that is below the drop's, `recover` deletes such rows (`UnfinishedDrops`).
  Raising the home's cut to the newest of those rows was weighed first: after a split of the home, one part's versions say nothing of the other's.
- A backdated cut of a restore's layer did not end the restore, so a revived home refused all writes. It now ends those that began before it.

- One stamp stood for all layers, so such an item stayed if any other layer had been dropped meanwhile. The ground now keeps a stamp for each of its latest 64 layers (`ErasedDrops`). That alone left 15 of 40, since the home's
  one stamp has the same fault and its cut was then too low for patches that it did know. So the ground's word now counts for those too.

On revived ground that rule [lost items, and was narrowed](a-revived-drop-takes-what-it-spared.md). What else is left: the item stays if its ground has erased later drops of more than 64 layers, or if the drop began at cluster version 1, which records nothing. Keeping an item is then the lesser harm.
A stamp for every layer ever dropped would grow without bound in each range's record. The version of an item's creation would close it, but must be in the ground's row, since the home's is what was lost: 8 bytes a row and a new row format, which was not tried.

## Cost

Cluster version 2. A drop in doubt may now delete an item as late as the outage lasts, where it used to give up after 30 s.

## Test

`DropScenarioTest.aDropReachesAHomeThatHasForgottenItsTimeAndCutsNoOtherTwice`, `HomeDropTest.aDropThatIsTooOldIsTakenSinceAMarkButOnlyOnce`, and the rule `drop-renewed` of `sim/mutate`.
The tests beside it that run a recovery, and the rules `drop-tracked`, `drop-backdated` and `drop-set-back`. `HomeRestoreTest.aBackdatedCutEndsItButNoLaterOne`. `itDoesSoThoughManyLayersWereDroppedMeanwhile` and `itReachesThatHomeAtClusterVersionOneToo` are the expected failures of what is left.
