# A slow `recover` deleted a layer that had been reloaded after its drop

## Found by

A model trying to break [the fix of drops in doubt](drop-in-doubt-stays-partial.md).

## How it showed

A drop succeeded, and the layer was loaded again. One home then came back from a copy with the drop unfinished. If the recovery took longer than `notes.retention-ms`, or was interrupted for that long, reloaded items were gone, and on no list.

## Cause

A revived home whose copy had not seen a drop cuts at the end of that copy. It told that by its cuts, and by the highest drop that it had forgotten when it was lost. But it goes on forgetting while it is held.
A cut that it forgot then was in neither, so the drop looked new.

## Fix

Forgetting a cut that the copy had raises that second number too.

## Cost

None.

## Test

`LayerCutsTest`.
