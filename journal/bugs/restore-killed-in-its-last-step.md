# A restore that is killed in its last step cannot be told to have succeeded

This is open.

## Found by

A model testing the operator's tools, once in twelve restores under kills.

## How it showed

Run again, the command exited 4 and asked for an empty cluster, though every item was there and the cluster was open.

## Cause

The last step drops the restore's own layer, which is the only record of it. The servers finish that drop by themselves.

## Fix

None was attempted. It needs a record of the last finished restore that outlives the layer, as in the control range.

## Cost

None.

## Test

None.
