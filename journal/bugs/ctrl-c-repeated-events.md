# Ctrl-C made the commands repeat events

## Found by

A model testing watches, on real processes.

## How it showed

`meander fences --cursor-file` printed its last page again after 5 of 16 stops by SIGINT or SIGTERM. `watch` and `changes` did the same.

## Cause

The process could end between printing a page and saving its cursor.

## Fix

`CursorPrinter` keeps the cursor of what has been printed. On a signal it lets the write in progress end, allows no other, and saves that cursor. A watch has one for each event, and a feed for each page.

Waiting without a limit was rejected, since a parent that signals and then waits without reading would hang. A reader that takes nothing for 3 s is not waited for. A watch is exact even then, and a feed repeats its page.

## Cost

A watch makes one write for each event, and a feed one for each 4 KiB.

## Test

`FollowCommandTest.nothingIsRepeatedAfterASignal`.
