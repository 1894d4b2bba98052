# `recover` let the ground answer before it had the homes' pending writes

**Found by** `meander check --faults snapshots`, as violations of promises 3 and 4.

**How it showed.** Four fast movers were missing from searches for about 2 s as `recover` ended, and came back by themselves. They were on neither of its lists; the first guess, that their kept rows had failed, was wrong.
If the run was interrupted just then, they stayed missing until the next. The twins: an acknowledged put, patch or delete of an item that stayed in its range was not seen for as long.

**Cause.** A home's copy has a write as pending, and the ground's copy is from before it. `Verdict` leaves such a write to its home, which repeats it only once it is released. The ground is released first.

**Fix.** Before it releases anything, the run takes every pending change to the ground (`PendingWrites`): the arrival, a patch's whole item, and the departure, as the home would.
A change that meets a floor is renumbered by its home, with the command that the home's leader uses. It comes after the homes' last mend, since renumbering must see the cuts of drops.

| Not done | Why |
|---|---|
| Releasing the homes first | Held ground takes none of their steps. A state in which it does, but answers no query, needs cluster version 2. |
| Treating the put as a rescued item | Its receipt would keep the old version, and a patch has no whole item to rescue. |
| Setting the item back to its kept row | That discards an acknowledged write which the home has. |

**Cost.** One more logged entry in each home, and a few round trips for each page of pending writes. Nothing new is logged, so it works before `meander upgrade`. It is left out while a server that answers runs 0.3.0, which cannot give the changes.

**Test.** `SnapshotMoversScenarioTest`: `aSearchFindsAnItemWhoseMoveItsHomeHasYetToRepeat`, `groundHasEveryPendingWriteWhenItIsReleased` and `theReleaseOfTheHomesChangesNoItem`, whose eight seeds all failed before.
