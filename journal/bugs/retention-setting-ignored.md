# `notes.retention-ms` could not be changed, and nothing said so

## Found by

A model testing operations.

## How it showed

All servers are restarted with a higher value, and a slow reader is cut off as before. A lower value did nothing either.

## Cause

Only the founder's value went into the ranges' descriptors, which everything else reads.

## Fix

A leader with a higher value keeps notes and receipts for that long. Once it has done so for that long, it raises the descriptor. Raising it at once would have promised notes that were gone.
Ranges that differ do not merge. `status` has a notice while ranges differ from the servers.

Lowering was left out at first: a client decides by its map whether a forgotten note can matter, and its map may be of any age. Now the lower value is logged beside the highest so far, and a
replica that finds nothing at a key gives it with that answer. It then gives its floor in a new field. A client of 0.3.0 sees a floor of 0, takes the replica for one that is behind, and fails rather than drop the item.

## Cost

Cluster version 2. A higher value takes as long as itself to take effect. After a lowering, a search by a client of 0.3.0 fails if it meets a forgotten note, even where that was harmless.

## Test

`RetentionScenarioTest`, `MovingItemsTest`.
