# `notes.retention-ms` could not be changed, and nothing said so

## Found by

A model testing operations.

## How it showed

All servers are restarted with a higher value, and a slow reader is cut off as before.

## Cause

Only the founder's value went into the ranges' descriptors, which everything else reads.

## Fix

A leader with a higher value keeps notes and receipts for that long. Once it has done so for that long, it raises the descriptor. Raising it at once would have promised notes that were gone.
Ranges that differ do not merge. `status` has a notice while ranges differ from the servers.

Lowering is not built: a client decides by its map whether a forgotten note can matter, and its map may be of any age.

## Cost

Cluster version 2. A higher value takes as long as itself to take effect, and cannot be taken back.

## Test

`RetentionScenarioTest`.
