# The checker blamed a cursor that a restore had ended

**Found by** a model fixing recovery, in a run of `meander check` with `close-snapshots`.

**How it showed.** "With no recovery to explain it, the cursor has expired", for a watch that had read past the snapshots.

**Cause.** The checker let only a run of `recover` end a cursor. But restored disks may serve before that, and a cursor whose changes they lack must then expire.

**Fix.** Setting all disks back explains it too.

**Test.** `DoctoredFeedsTest.aCursorMayExpireOnceAllDisksHaveBeenSetBack`.
