# After a loss of power, `changes --cursor-file` skipped what its log had never got

## Found by

A model testing the clients and the command line.

## How it showed

The output went to a file. After a loss of power that file had 1 change of 201, the cursor was past them all, and the next run exited with 0.

## Cause

The cursor's file was synced, and the output only flushed.

## Fix

Standard output is synced before each cursor is saved, if it is a regular file. `watch` and `fences` share that code. What lies in a pipe is still its reader's to keep.

## Cost

One more sync for each page.

## Test

`CursorPrinterTest`.
